#include "simulator/model/branches/open_values.hpp"

#include <fmt/format.h>

#include "simulator/model/branches/changes.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/whole_model.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/gain_parts.hpp"
#include "simulator/model/document/population_names.hpp"
#include "simulator/model/document/toml_text.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view section_kinds[] = {"synapse_type", "synapse_values", "population",
                                              "projection",   "stimulus",       "recorder"};

/// A branch has these from its origin, or they are no part of its past.
constexpr std::string_view unasked_keys[] = {"name", "file", "part", "seed", "duration_ms"};

/// One value in the origin's file, in the model that it ran, and in the branch's. Null stands for none.
struct Versions {
  const toml::node *given, *ran, *now;

  Versions operator[](std::string_view key) const {
    const auto part_of = [&](const toml::node* whole) { return toml::node_view(whole)[key].node(); };
    return {part_of(given), part_of(ran), part_of(now)};
  }
};

struct Place {
  std::string key;          ///< As the user knows it.
  std::string by_position;  ///< As in AssignedKeys.
  bool is_sure = true;      ///< Not so in an edited stimulus or recorder, which may be another one by now.
  bool keeps_name = false;  ///< Whether its section has the name and the model that it had.
  /// Whether --set of that parameter of the section also sets the state.
  std::function<bool(std::string_view)> is_initial = {};

  Place operator/(std::string_view part) const {
    Place inner = *this;
    inner.key += fmt::format(".{}", part);
    inner.by_position += fmt::format(".{}", part);
    return inner;
  }
};

/// Leaves the values that a user may give one by one, and none that a branch has written.
void take_apart(toml::table& document) {
  for (toml::table* stimulus : sections_of(document, "stimulus")) {
    if (has_placed_stream(*stimulus, document)) stimulus->erase("stream");
  }
  for (toml::table* projection : sections_of(document, "projection")) {
    split_gain(*projection);
    const toml::array* lesion = (*projection)[gain_set_key]["set"].as_array();
    projection->insert_or_assign(gain_set_key, lesion != nullptr ? toml::array(*lesion) : toml::array());
    projection->insert("gain", 1);
  }
}

/// Whether --set can turn the branch's table into the origin's key by key. It cannot remove one.
bool goes_by_parts(const Versions& table) {
  const auto is_kept = [&](const auto& entry) {
    const Versions part = table[entry.first];
    return part.ran != nullptr || part.now == nullptr;
  };
  const toml::table* given = toml::node_view(table.given).as_table();
  return given == nullptr || std::all_of(given->begin(), given->end(), is_kept);
}

class OpenValues {
 public:
  OpenValues(const Model& origin, AssignedKeys assigned, bool knows_given)
      : origin_(origin), assigned_(std::move(assigned)), knows_given_(knows_given) {}

  void add_simulation(const Versions& documents) {
    add_section({"simulation", "simulation"}, documents["simulation"]);
  }

  void add_sections(std::string_view kind, toml::table& given, toml::table& ran, toml::table& branch) {
    const Place list = {std::string(kind), std::string(kind)};
    if (assigned_.contains(list.key)) return;
    const auto written = sections_of(given, kind), before = sections_of(ran, kind),
               now = sections_of(branch, kind);
    const auto name_of = [](const toml::table* section) { return section->get("name"); };
    if (knows_given_ && !std::ranges::equal(written, before, are_equal, name_of, name_of))
      return add_list(list, before, now);
    for (const auto& [old, at] : pair_sections(kind, before, now)) {
      if (!old) {
        if (!knows_given_)
          found_.push_back(
              {name_section(kind, *now[at.value()], at.value()), "the origin has no such section"});
        continue;
      }
      const Versions section = {knows_given_ ? written[*old] : nullptr, before[*old],
                                at ? now[*at] : nullptr};
      if (at) {
        add_section(place_of(kind, *at, section), section);
      } else if (!agree(section.given, section.ran)) {
        found_.push_back({name_section(kind, *before[*old], *old), "the file has no such section"});
      }
    }
  }

  std::vector<OpenValue> found() && { return std::move(found_); }

 private:
  /// Two sections, in all values that are asked for.
  static bool agree(const toml::node* one, const toml::node* other) {
    if (one == nullptr || other == nullptr) return false;
    bool is_equal = true;
    visit_differences(*one->as_table(), *other->as_table(), [&](const std::string& key, auto&&...) {
      is_equal = is_equal && std::ranges::count(unasked_keys, key) > 0;
    });
    return is_equal;
  }

  Place place_of(std::string_view kind, std::size_t at, const Versions& section) const {
    const auto is_shared = [&](std::string_view key) {
      return section[key].now != nullptr && are_equal(section[key].ran, section[key].now);
    };
    const bool is_unedited = agree(section.now, section.given) || agree(section.now, section.ran);
    return {name_section(kind, *section.now->as_table(), at), fmt::format("{}.{}", kind, at),
            is_unedited || (kind != "stimulus" && kind != "recorder"),
            is_shared("name") && is_shared("model"),
            std::bind_front(is_initial_value, std::cref(origin_), kind, at)};
  }

  /// Nothing shows which sections have come or gone, so the list counts as one value.
  void add_list(const Place& list, const std::vector<toml::table*>& before,
                const std::vector<toml::table*>& now) {
    if (std::ranges::equal(before, now, agree)) return;
    found_.push_back({list.key, fmt::format("sections were added, removed or renamed, and the origin has {}",
                                            before.size())});
  }

  void add_section(const Place& place, const Versions& section) {
    if (assigned_.contains(place.by_position)) return;
    for (const std::string_view key : keys_of(section)) {
      // No branch may change a NESTML text, and the origin's file only names it.
      if (key == "model" && toml::node_view(section[key].ran).is_table()) continue;
      if (std::ranges::count(unasked_keys, key) == 0) add_value(place, key, section[key]);
    }
  }

  /// Those that may have been changed. If the origin's file is of no help, so may any that the origin lacks.
  std::set<std::string_view> keys_of(const Versions& tables) const {
    std::set<std::string_view> keys;
    for (const toml::node* version : {knows_given_ ? tables.given : tables.now, tables.ran}) {
      if (const toml::table* table = toml::node_view(version).as_table()) {
        for (const auto& entry : *table) keys.insert(entry.first.str());
      }
    }
    return keys;
  }

  void add_value(const Place& table, std::string_view key, const Versions& value) {
    const Place place = table / key;
    if ((knows_given_ && are_equal(value.given, value.ran)) || assigned_.contains(place.by_position)) return;
    if ((place.is_sure || place.keeps_name) && are_equal(value.ran, value.now)) return;
    const Versions distribution = value["distribution"];
    // The numbers of a ratio mean nothing apart.
    const bool has_parts =
        key == "params" ||
        (!key.starts_with("gain") && key != "rescale" && toml::node_view(value.ran).is_table() &&
         toml::node_view(value.now).is_table() && are_equal(distribution.ran, distribution.now));
    if (has_parts && goes_by_parts(value)) {
      for (const std::string_view part : keys_of(value)) add_value(place, part, value[part]);
      return;
    }
    OpenValue& open = found_.emplace_back(
        OpenValue{place.key, fmt::format("the origin has {}, and the file has {}", describe_value(value.ran),
                                         describe_value(value.now))});
    open.is_sure = place.is_sure;
    if (sets_the_state(place, value.ran)) {
      open.difference += "; --set would also reset the state, so write it into the file";
    } else if (value.ran != nullptr) {
      open.assignment = fmt::format("{}={}", place.key, inline_text(*value.ran));
    }
  }

  static bool sets_the_state(const Place& place, const toml::node* ran) {
    constexpr std::string_view params = ".params";
    const std::size_t at = place.by_position.find(params);
    if (at == std::string::npos || !place.is_initial) return false;
    std::string_view name = std::string_view(place.by_position).substr(at + params.size());
    if (!name.empty()) return place.is_initial(name.substr(1, name.find('.', 1) - 1));
    const toml::table* all = toml::node_view(ran).as_table();
    return all != nullptr && std::any_of(all->begin(), all->end(),
                                         [&](const auto& entry) { return place.is_initial(entry.first); });
  }

  const Model& origin_;
  AssignedKeys assigned_;
  bool knows_given_;
  std::vector<OpenValue> found_;
};

}  // namespace

std::vector<OpenValue> list_open_values(const Model& origin, const std::filesystem::path& file,
                                        const ModelOverrides& overrides) {
  const Inheritance& inheritance = overrides.inheritance.value();
  if (file == inheritance.model) return {};
  toml::table ran = load_document(inheritance.model, {});
  toml::table branch = load_document(file, {});
  if (have_one_mark(ran, branch)) return {};
  toml::table given = inheritance.given ? load_document(*inheritance.given, {}) : toml::table();
  // A copy of a run's model has the values of that run's options. So the origin's file shows what this one
  // lacks only if both are copies of one model, or both are none.
  const bool knows_given =
      inheritance.given && are_equal(given.get(copy_mark_key), branch.get(copy_mark_key));
  if (!knows_given) given.clear();
  OpenValues open(origin, make_branch_model(file, overrides, branch), knows_given);
  for (toml::table* document : {&given, &ran, &branch}) {
    take_population_names(*document, branch);
    take_apart(*document);
  }
  open.add_simulation({&given, &ran, &branch});
  for (const std::string_view kind : section_kinds) open.add_sections(kind, given, ran, branch);
  return std::move(open).found();
}

}  // namespace spikemux::sim
