#include "simulator/model/branches/inheritance.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/reading.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/open_parts.hpp"
#include "simulator/model/branches/streams.hpp"
#include "simulator/model/branches/unsure_pairs.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/gain_parts.hpp"
#include "simulator/model/document/overrides.hpp"
#include "simulator/model/document/population_names.hpp"
#include "simulator/model/sections/sections.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view section_kinds[] = {"synapse_type", "population", "projection", "stimulus",
                                              "recorder"};

/// Where a value lies in a document.
struct Place {
  std::string key;   ///< As --set spells it.
  std::string path;  ///< As toml::at_path does.

  Place operator/(std::string_view part) const {
    return {fmt::format("{}.{}", key, part), fmt::format("{}.{}", path, part)};
  }

  std::string_view kind() const { return std::string_view(path).substr(0, path.find('[')); }
  std::string_view section() const { return std::string_view(path).substr(0, path.find('.')); }
  /// The section's key that holds the value. Empty for a whole list of sections.
  std::string_view field() const {
    const std::string_view rest = std::string_view(path).substr(std::min(section().size() + 1, path.size()));
    return rest.substr(0, rest.find('.'));
  }
};

/// A value of the origin's that has overruled the file's.
struct Kept {
  Place place;
  std::string origins;
  std::string files;
  OpenParts parts;
  bool is_added;  ///< Whether the file has no value there.
};

Kept kept_at(Place place, const toml::node* origins, const toml::node* files,
             std::string_view none = "the default") {
  const auto describe = [&](const toml::node* value) {
    return value == nullptr ? std::string(none) : describe_value(value);
  };
  return {std::move(place), describe(origins), describe(files), {origins, files}, files == nullptr};
}

/// Moves the values in which `ran` differs from `given` into `now`, where that still has the given ones.
void keep_overrides(const Place& place, toml::table& ran, const toml::table& given, toml::table& now,
                    std::vector<Kept>& kept) {
  for (const auto& [key, value] : given) {
    if (ran.contains(key) || !are_equal(&value, now.get(key))) continue;
    if (key != "part") kept.push_back(kept_at(place / key, nullptr, &value));
    now.erase(key);
  }
  for (auto&& [key, value] : ran) {
    const toml::node* before = given.get(key);
    // A copy has edge files of its own, and the duration is no part of a branch's past.
    if (key == "file" || key == "part" || key == "duration_ms" || are_equal(&value, before)) continue;
    if (key != "params" && are_equal(before, now.get(key))) {
      kept.push_back(kept_at(place / key, &value, before));
      move_into(now, key, value);
      continue;
    }
    // The numbers of a ratio mean nothing apart.
    if (key == "gain" || key == gain_script_key || key == "rescale") continue;
    if (key == "params") now.emplace<toml::table>(key);
    toml::table* part = now[key].as_table();
    if (part == nullptr || !value.is_table() ||
        !are_equal(value.as_table()->get("distribution"), part->get("distribution")))
      continue;
    if (before == nullptr ? key == "params" : before->is_table())
      keep_overrides(place / key, *value.as_table(), before == nullptr ? toml::table() : *before->as_table(),
                     *part, kept);
  }
}

/// What keep_overrides() would make of a section.
toml::table with_overrides(toml::table ran, const toml::table& given, toml::table now) {
  std::vector<Kept> kept;
  keep_overrides({}, ran, given, now, kept);
  return now;
}

/// Visits the values in which two stimuli or recorders differ, but for those that a branch gives without
/// --set.
void visit_settings(const toml::table& one, const toml::table& other, const DifferenceVisitor& visit) {
  visit_differences(one, other,
                    [&](const std::string& key, const toml::node* ones, const toml::node* others) {
                      if (key != "stream" && key != "draws") visit(key, ones, others);
                    });
}

/// A value of the file's that is in doubt.
struct Doubt {
  Place place;
  std::set<std::string> causes;  ///< What the origin's --set did that it may inherit.
  OpenParts parts;
};

/// Where the edge files of the origin's model and of the branch's file are.
struct Folders {
  Path origins, own;
};

/// Likewise for a projection's edge file. So also for one that a copy of a run's model has left behind.
void keep_edge_file(const toml::table& ran, const toml::table& given, const Folders& folders,
                    toml::table& now) {
  const std::string copy = ran["file"].value_or("");
  const std::string own = now["file"].value_or("");
  const auto has_rows_of = [&](const toml::table& other) {
    return are_equal(other.get("file"), now.get("file")) && are_equal(other.get("part"), now.get("part"));
  };
  const bool is_overruled = is_set_edge_file(copy) && are_equal(given.get("file"), now.get("file"));
  const bool is_left_behind = !copy.empty() && is_stored_edge_file(own) &&
                              (has_rows_of(ran) || has_rows_of(given)) && !is_there(folders.own / own);
  if (!is_overruled && !is_left_behind) return;
  now.insert_or_assign("file", absolute(folders.origins / copy).string());
  now.erase("part");
  if (const toml::table* part = ran["part"].as_table()) now.insert("part", *part);
}

/// Brings what the origin's options did to the sections of one kind into the branch's document.
class SectionMerge {
 public:
  SectionMerge(std::string_view kind, toml::table& ran, toml::table& given, toml::table& document,
               std::vector<Kept>& kept, ShiftedSections& shifted, bool follows_names)
      : kind_(kind),
        goes_by_similarity_(follows_names && (kind == "stimulus" || kind == "recorder")),
        ran_(sections_of(ran, kind)),
        given_(sections_of(given, kind)),
        document_(document),
        kept_(kept),
        shifted_(shifted) {
    find_counterparts();
  }

  void apply(const Folders& folders) {
    keep_list();
    const std::vector<toml::table*> now = sections_of(document_, kind_);
    std::vector<SectionPair> pairs;
    for (std::size_t at = 0; at < now.size(); ++at) {
      const auto& [given, ran, doubts] = counterparts_[at];
      pairs.push_back({ran, at});
      for (const auto& [key, each] : doubts)
        doubts_.push_back({place_of(*now[at], at) / key, each.causes, each.parts});
      if (!given || !ran) continue;
      if (kind_ == "projection")
        std::ranges::for_each(std::array{ran_[*ran], given_[*given], now[at]},
                              [](toml::table* each) { split_gain(*each); });
      keep_overrides(place_of(*now[at], at), *ran_[*ran], *given_[*given], *now[at], kept_);
      join_gain(*now[at]);
      keep_edge_file(*ran_[*ran], *given_[*given], folders, *now[at]);
    }
    if (kind_ == "stimulus") keep_streams(pairs, ran_, now);
  }

  /// The names that apply() will leave the sections with, by those that they had in each of the three texts.
  struct Renamings {
    NewNames ran, given, file;
  };

  Renamings renamings() const {
    Renamings names;
    for (std::size_t at = 0; at < counterparts_.size(); ++at) {
      const Counterparts& each = counterparts_[at];
      const std::string files = document_[kind_][at]["name"].value_or("");
      const std::string given = each.given ? (*given_[*each.given])["name"].value_or("") : "";
      const std::string ran = each.ran ? (*ran_[*each.ran])["name"].value_or("") : "";
      const std::string& name = each.given && each.ran && files == given ? ran : files;
      names.file.emplace(files, name);
      if (each.given) names.given.emplace(given, name);
      if (each.ran) names.ran.emplace(ran, name);
    }
    return names;
  }

  /// The values that depend on which section is taken for which of the origin's.
  const std::vector<Doubt>& doubts() const { return doubts_; }

 private:
  /// The positions that one of the document's sections has in the origin's two texts.
  struct Counterparts {
    std::optional<std::size_t> given, ran;
    std::map<std::string, Doubt> doubts = {};  // by key, and as yet without a place
  };

  Place place_of(const toml::table& section, std::size_t at) const {
    return {fmt::format("{}.{}", kind_, section["name"].value_or(fmt::to_string(at))),
            fmt::format("{}[{}]", kind_, at)};
  }

  void find_counterparts() {
    std::vector<std::optional<std::size_t>> as_run(given_.size());
    std::vector<std::size_t> added, fresh;
    for (const auto& [given, ran] : pair_overridden(kind_, given_, ran_)) {
      if (given) as_run[*given] = ran;
      if (!given && ran) added.push_back(*ran);
    }
    const std::vector<toml::table*> now = sections_of(document_, kind_);
    counterparts_.resize(now.size());
    const std::vector<SectionPair> pairs =
        goes_by_similarity_ ? pair_heirs(given_, now) : pair_sections(kind_, given_, now);
    for (const auto& [given, at] : pairs) {
      if (given && at) counterparts_[*at] = {given, as_run[*given]};
      if (at && !counterparts_[*at].ran) fresh.push_back(*at);
    }
    if (goes_by_similarity_) find_doubts(pairs, as_run, now);
    // The file may have such a section by now.
    for (const auto& [old, own] : pair_namesakes(chosen(ran_, added), chosen(now, fresh))) {
      if (old && own) counterparts_[fresh[*own]] = {{}, added[*old]};
      if (old && !own) missing_.push_back(added[*old]);
    }
  }

  void find_doubts(const std::vector<SectionPair>& pairs,
                   const std::vector<std::optional<std::size_t>>& as_run,
                   const std::vector<toml::table*>& now) {
    std::vector<bool> is_set(given_.size());
    for (std::size_t old = 0; old < given_.size(); ++old) {
      if (as_run[old])
        visit_settings(*given_[old], *ran_[*as_run[old]], [&](auto&&...) { is_set[old] = true; });
    }
    if (std::ranges::count(is_set, true) == 0) return;
    const std::vector<SectionPair> unsure = unsure_pairs(pairs, given_, now, is_set);
    for (const SectionPair& from : unsure) {
      if (!from.before || !is_set[*from.before]) continue;
      for (const SectionPair& to : unsure) {
        if (to.now) doubt_what_passes(*from.before, *ran_[*as_run[*from.before]], *to.now, *now[*to.now]);
      }
    }
  }

  /// Notes the values that a section inherits if it is the origin's section `old`, and not if it is new.
  void doubt_what_passes(std::size_t old, const toml::table& ran, std::size_t at,
                         const toml::table& section) {
    const toml::table& given = *given_[old];
    Counterparts& own = counterparts_[at];
    const auto agree_in = [&](std::string_view key) { return are_equal(given.get(key), section.get(key)); };
    // Without two names, nothing tells a change of the model from a replacement.
    const bool may_be_remodelled =
        agree_in("target") && !(given.contains("name") && section.contains("name"));
    const bool may_have_all_keys = own.given == old || agree_in("model") || may_be_remodelled;
    const auto note = [&](const std::string& key, const toml::node* files, const toml::node* inherited) {
      if (files == nullptr && !may_have_all_keys) return;
      own.doubts[key].parts.add(files, inherited);
      own.doubts[key].causes.insert(fmt::format("{} from {} to {}", (place_of(given, old) / key).key,
                                                describe_value(given.get(key)),
                                                describe_value(ran.get(key))));
    };
    visit_settings(section, with_overrides(ran, given, section), note);
  }

  static std::vector<toml::table*> chosen(const std::vector<toml::table*>& all,
                                          std::span<const std::size_t> positions) {
    std::vector<toml::table*> some(positions.size());
    std::ranges::transform(positions, some.begin(), [&](std::size_t at) { return all[at]; });
    return some;
  }

  /// Removes the unedited sections that the origin's --set has removed, and adds those that it has added.
  void keep_list() {
    if (!missing_.empty()) document_.emplace<toml::array>(kind_);
    toml::array* list = document_[kind_].as_array();
    if (list == nullptr || list->size() != counterparts_.size()) return;  // for the model's reader to refuse
    const Place whole = {std::string(kind_), std::string(kind_)};
    for (auto at = std::ssize(counterparts_); at-- > 0;) {
      const auto& [given, ran, doubts] = counterparts_[at];
      if (!given || ran || !are_equal(given_[*given], list->get(at))) continue;
      kept_.push_back(kept_at(whole, nullptr, list->get(at), "no such section"));
      note_shift(at);
      list->erase(list->cbegin() + at);
      counterparts_.erase(counterparts_.begin() + at);
    }
    // The network keeps the origin's order. Other sections keep the file's, by which --set picks them.
    const bool may_move = kind_ == "stimulus" || kind_ == "recorder";
    for (const std::size_t ran : missing_) {
      const auto at = static_cast<std::ptrdiff_t>(may_move ? list->size() : std::min(ran, list->size()));
      kept_.push_back(kept_at(whole, ran_[ran], nullptr, "no such section"));
      if (at < std::ssize(*list)) note_shift(at);
      ran_[ran] = list->insert(list->cbegin() + at, std::move(*ran_[ran]))->as_table();
      counterparts_.insert(counterparts_.begin() + at, {{}, ran});
    }
  }

  void note_shift(std::size_t at) {
    std::size_t& first = shifted_.try_emplace(kind_, at).first->second;
    first = std::min(first, at);
  }

  std::string_view kind_;
  bool goes_by_similarity_;
  std::vector<toml::table*> ran_;
  std::vector<toml::table*> given_;
  toml::table& document_;
  std::vector<Kept>& kept_;
  ShiftedSections& shifted_;
  std::vector<Counterparts> counterparts_;  // beside the document's sections
  std::vector<std::size_t> missing_;        // in ran_: those that only the origin's --set had
  std::vector<Doubt> doubts_;
};

/// Whether the branch's options have decided a value. Up to 0.8.1, any part of a table did for the others.
bool is_confirmed(const Place& place, const OpenParts& parts, const toml::table& document, bool is_by_parts) {
  const toml::node* value = document.at_path(place.path).node();
  if (value == nullptr || !is_by_parts) return value != nullptr && is_from_option(*value);
  // A gain's factor may share its table with a `set`.
  if (place.path.ends_with("].gain") && value->is_table()) value = value->as_table()->get("to");
  return value != nullptr && parts.are_set_in(*value);
}

/// Whether the value is one of a stimulus or recorder whose model, as the branch has it, knows no such key.
bool is_foreign(const Place& place, const toml::table& document) {
  if (place.field().empty() || (place.kind() != "stimulus" && place.kind() != "recorder")) return false;
  const auto model = document.at_path(place.section())["model"].value_or(std::string_view());
  const Names keys = place.kind() == "stimulus" ? keys_of_stimulus(model) : keys_of_recorder(model);
  return std::ranges::count(keys, place.field()) == 0;
}

/// Takes back what a section has inherited and cannot have, since no option could remove it.
void drop_foreign_values(std::vector<Kept>& kept, toml::table& document) {
  std::erase_if(kept, [&](const Kept& each) {
    const toml::node* value = document.at_path(each.place.path).node();
    if (!each.is_added || value == nullptr || is_from_option(*value) || !is_foreign(each.place, document))
      return false;
    document.at_path(each.place.section()).as_table()->erase(each.place.field());
    return true;
  });
}

void refuse_doubts(const std::vector<Doubt>& doubts, const toml::table& document) {
  std::vector<std::string> options;
  std::set<std::string> changes;
  for (const auto& [place, causes, parts] : doubts) {
    const bool is_list_given = is_wholly_from_option(*document.get(place.kind()));
    if (is_list_given || is_foreign(place, document) || is_confirmed(place, parts, document, true)) continue;
    options.push_back(fmt::format("--set {}=VALUE", place.key));
    changes.insert(causes.begin(), causes.end());
  }
  if (options.empty()) return;
  throw InputError(fmt::format(
      "the origin's --set has changed {}, and the file does not show for certain which of its "
      "sections that is now; give the second value to keep such a change, or the first to drop it, "
      "with {}",
      fmt::join(changes, ", and "), fmt::join(options, " ")));
}

/// For an origin that has no given.toml: refuses any value that is not the origin's, unless an option
/// confirms it.
void refuse_unconfirmed(const Inheritance& inheritance, toml::table& document) {
  toml::table ran = load_document(inheritance.model, {});
  for (const std::string_view kind : {"synapse_type", "population", "projection", "stimulus"}) {
    const std::vector<toml::table*> as_run = sections_of(ran, kind);
    const std::vector<toml::table*> now = sections_of(document, kind);
    for (const SectionPair& pair : pair_sections(kind, as_run, now)) {
      if (!pair.before || !pair.now) continue;
      const toml::table& section = *now[*pair.now];
      visit_differences(
          *as_run[*pair.before], section,
          [&](const std::string& key, const toml::node* before, const toml::node* value) {
            const bool may_change =
                kind == "stimulus" ? key != "name" : key == "gain" || key.starts_with("params.");
            const bool has_moved = key == "stream" && before == nullptr;
            const Place place = Place{{}, fmt::format("{}[{}]", kind, *pair.now)} / key;
            const bool is_by_parts = inheritance.follows_names && key != "gain";  // which is not split here
            if (!may_change || has_moved || is_confirmed(place, {before, value}, document, is_by_parts))
              return;
            throw InputError(
                fmt::format("{}: {} differs from the origin's, which does not say whether --set gave its "
                            "value; say which you mean with --set {}.{}.{}=VALUE (the origin's is {})",
                            origin_of(section.source()), key, kind, *pair.now, key, describe_value(before)));
          });
    }
  }
}

}  // namespace

std::vector<std::string> inherit_and_override(const Path& file, const ModelOverrides& overrides,
                                              toml::table& document) {
  const Inheritance& inheritance = overrides.inheritance.value();
  toml::table ran = load_document(inheritance.model, {});
  toml::table given = inheritance.given ? load_document(*inheritance.given, {}) : ran;
  const EditedText edited = text_edited_in(document, given, ran);
  if (edited == EditedText::ran) given = ran;

  std::vector<Kept> kept;
  if (toml::table* simulation = document["simulation"].as_table()) {
    given.emplace<toml::table>("simulation");
    keep_overrides({"simulation", "simulation"}, *ran["simulation"].as_table(),
                   *given["simulation"].as_table(), *simulation, kept);
  }
  ShiftedSections shifted;
  std::vector<Doubt> doubts;
  for (const std::string_view kind : section_kinds) {
    SectionMerge merge(kind, ran, given, document, kept, shifted, inheritance.follows_names);
    const bool is_followed = kind == "population" ? inheritance.follows_populations
                                                  : kind == "synapse_type" && inheritance.follows_names;
    if (is_followed) {  // before the values are compared, since synapse types refer to each other
      const SectionMerge::Renamings names = merge.renamings();
      refer_by(kind, names.ran, ran);
      refer_by(kind, names.given, given);
      refer_by(kind, names.file, document);
    }
    merge.apply({inheritance.model.parent_path(), file.parent_path()});
    std::ranges::copy(merge.doubts(), std::back_inserter(doubts));
  }
  apply_overrides(overrides, document, std::move(shifted));
  drop_foreign_values(kept, document);
  refuse_doubts(doubts, document);
  if (!inheritance.given && edited != EditedText::ran) refuse_unconfirmed(inheritance, document);

  std::vector<std::string> lines;
  for (const auto& [place, origins, files, parts, is_added] : kept) {
    if (is_confirmed(place, parts, document, inheritance.follows_names)) continue;
    lines.push_back(fmt::format("{}: the origin has {}, and the file has {}", place.key, origins, files));
    if (edited != EditedText::unknown) continue;
    throw InputError(
        fmt::format("{}; nothing shows whether you have set that back or left it alone, so say which you "
                    "mean with --set {}=VALUE",
                    lines.back(), place.key));
  }
  return lines;
}

}  // namespace spikemux::sim
