#include "simulator/changes/combined_edits.hpp"

#include <sstream>

#include "simulator/changes/edit_text.hpp"
#include "simulator/changes/rewiring.hpp"
#include "simulator/changes/single_weights.hpp"
#include "simulator/changes/variants.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/sections/sections.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

using Section = std::shared_ptr<const toml::table>;

/// Where one of the model's sections has come from.
struct Source {
  std::size_t old = 0;  ///< Its position before the stretch, unless it has a `section`.
  Section section = {};
  // Only for a stimulus:
  Section variants = {};  ///< The group whose `row` gives its signal.
  std::size_t row = 0;
  Section ending = {};
};
using Sources = std::vector<Source>;

Sources unchanged(std::size_t count) {
  Sources sources(count);
  for (std::size_t at = 0; at < count; ++at) sources[at].old = at;
  return sources;
}

std::vector<Section> take_sections(toml::table& edit, std::string_view kind) {
  std::vector<Section> taken;
  for (toml::table* each : sections_of(edit, kind))
    taken.push_back(std::make_shared<const toml::table>(std::move(*each)));
  return taken;
}

/// The edit has been checked, so these are positions.
std::vector<std::size_t> positions_in(const toml::table& section) {
  std::vector<std::size_t> positions;
  for (const toml::node& each : *section["of"].as_array()) positions.push_back(each.value_or(std::size_t()));
  return positions;
}

void append(toml::table& edit, std::string_view kind, toml::table section) {
  edit.emplace<toml::array>(kind).first->second.as_array()->push_back(std::move(section));
}

/// As one new section.
toml::table stimulus_of(const Source& source) {
  toml::table table = source.variants
                          ? variant_of(*source.section, keys_of_variant(*source.variants, source.row))
                          : *source.section;
  if (source.ending) table.insert_or_assign("stop", (*source.ending)["stop"]);
  // Both must differ within one edit, and a running model has no use for either.
  table.erase("name");
  table.erase("stream");
  return table;
}

}  // namespace

/// Edits that leave the network as it is.
struct CombinedEdits::Stretch {
  explicit Stretch(const Model& model)
      : old_stimuli(model.stimuli.size()),
        counts{{"synapse_type", model.synapse_types.size() - 1},  // The first is the built-in one.
               {"synapse_values", model.synapse_values.size()},
               {"population", model.populations.size()},
               {"projection", model.projections.size()},
               {"recorder", model.recorders.size()},
               {"stimulus", model.stimuli.size()}} {}

  Sources& sources_of(std::string_view kind) {
    if (!changed.contains(kind)) changed[kind] = unchanged(counts.at(kind));
    return changed[kind];
  }

  /// Returns the variants.
  Sources add_short_forms(toml::table& edit) {
    Sources variants;
    for (const Section& group : take_sections(edit, "variants")) {
      const Sources& stimuli = sources_of("stimulus");
      for (std::size_t row = 0; const std::size_t at : positions_in(*group))
        variants.push_back({stimuli[at].old, stimuli[at].section, group, row++});
    }
    for (const Section& ending : take_sections(edit, "ending")) {
      Sources& stimuli = sources_of("stimulus");
      for (const std::size_t at : positions_in(*ending)) stimuli[at].ending = ending;
    }
    return variants;
  }

  void add(toml::table& edit) {
    const Table table(edit, edit_name);
    const Sources variants = add_short_forms(edit);
    for (const auto& [kind, count] : counts) {
      if (!table.get("order").table().find(kind)) continue;
      Sources& sources = sources_of(kind);
      if (kind == "stimulus") sources.insert(sources.end(), variants.begin(), variants.end());
      const SectionOrder order(table, kind, sources.size());
      if (kind == "projection") {
        for (const std::size_t at : order.replaced()) reweighted.erase(at);
      }
      Sources given;
      for (Section& each : take_sections(edit, kind)) given.push_back({.section = std::move(each)});
      sources = order.merge(std::move(sources), std::move(given));
    }
    for (const Table& each : table.tables("values")) patched.insert(each.get("population").text());
    for (const toml::table* each : sections_of(edit, "weights"))
      reweighted.insert((*each)["of"].value_or(std::size_t()));
  }

  /// Returns its entry in the order.
  std::int64_t put_stimulus(const Source& source, toml::table& edit) const {
    if (source.section) {
      append(edit, "stimulus", stimulus_of(source));
      return -1;
    }
    const toml::array of{static_cast<std::int64_t>(source.old)};
    if (!source.variants) {
      if (source.ending) append(edit, "ending", toml::table{{"of", of}, {"stop", (*source.ending)["stop"]}});
      return static_cast<std::int64_t>(source.old);
    }
    toml::table keys = keys_of_variant(*source.variants, source.row);
    if (source.ending) keys.insert_or_assign("stop", (*source.ending)["stop"]);
    append(edit, "variants", toml::table{{"of", of}, {"all", std::move(keys)}, {"each", toml::table()}});
    return static_cast<std::int64_t>(old_stimuli + edit["variants"].as_array()->size() - 1);
  }

  /// As one edit, but for the `patched` values. The `model` has had all.
  std::string text(const Model& model) const {
    toml::table edit, orders;
    for (const auto& [kind, sources] : changed) {
      toml::array order;
      for (const Source& each : sources) {
        if (kind == "stimulus") {
          order.push_back(put_stimulus(each, edit));
          continue;
        }
        if (each.section) append(edit, kind, *each.section);
        order.push_back(each.section ? -1 : static_cast<std::int64_t>(each.old));
      }
      orders.insert(kind, std::move(order));
    }
    edit.insert("order", std::move(orders));
    for (const std::size_t at : reweighted) {
      append(edit, "weights",
             toml::table{{"of", static_cast<std::int64_t>(at)},
                         {"set", as_set(model.projections[at].gain.set.front())}});
    }
    std::ostringstream text;
    text << toml::toml_formatter(edit, toml::format_flags::allow_unicode_strings) << '\n';
    return std::move(text).str();
  }

  std::size_t old_stimuli;
  std::map<std::string_view, std::size_t> counts;  ///< By the kind of section, before the stretch.
  std::map<std::string_view, Sources> changed;     ///< Likewise, as they are now.
  std::set<std::string> patched;                   ///< The populations that have got [[values]].
  std::set<std::size_t> reweighted;                ///< The projections that have got [[weights]].
};

CombinedEdits::CombinedEdits() = default;
CombinedEdits::CombinedEdits(CombinedEdits&&) noexcept = default;
CombinedEdits& CombinedEdits::operator=(CombinedEdits&&) noexcept = default;
CombinedEdits::~CombinedEdits() = default;

void CombinedEdits::add(Edit& edit, ByteView text, const Model& model) {
  if (edit.rewires()) {
    ByteWriter out(closed_);
    close_stretch(model, out);
    out.array(text);
    open_.reset();
    return;
  }
  if (!open_) open_ = std::make_unique<Stretch>(model);
  open_->add(edit.sections());
}

void CombinedEdits::close_stretch(const Model& model, ByteWriter& out) const {
  out.array(open_ ? open_->text(model) : std::string());
  for (const Population& population : model.populations) {
    const bool is_patched = open_ && open_->patched.contains(population.name);
    for (const auto& [key, value] : population.parameters) {
      const auto* values = std::get_if<std::vector<double>>(&value);
      out.array(is_patched && values != nullptr ? std::span(*values) : std::span<const double>());
    }
  }
  out.varint(model.dormant_until == max_step ? 1 : 0);
}

Bytes CombinedEdits::encode(const Model& model) const {
  Bytes encoded = closed_;
  ByteWriter out(encoded);
  close_stretch(model, out);
  out.array(ByteView());  // in place of a further change of the network
  for (const Projection& each : model.projections) out.put(each.past_range);
  out.put(model_digest(model));
  return encoded;
}

bool CombinedEdits::restore(ByteView encoded, Model& model, const std::function<void(Edit&)>& apply) try {
  const auto take_edit = [&](const Bytes& text) {
    if (text.empty()) return false;
    Edit edit(model, text);
    add(edit, text, model);
    apply(edit);
    return true;
  };
  ByteReader in(encoded);
  do {
    take_edit(in.array<std::byte>());
    for (Population& population : model.populations) {
      for (auto& [key, value] : population.parameters) {
        std::vector<double> values = in.array<double>();
        if (values.empty()) continue;
        value = std::move(values);
        open_->patched.insert(population.name);
      }
    }
    if (in.varint() != 0 && model.dormant_until != max_step) wake_projections(model);
  } while (take_edit(in.array<std::byte>()));
  for (Projection& each : model.projections) each.past_range = in.get<double>();
  return model_digest(model) == in.get<Digest>();
} catch (const InputError&) {
  return false;
}

}  // namespace spikemux::sim
