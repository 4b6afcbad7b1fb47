#include "simulator/model/branches/whole_model.hpp"

#include "base/reading.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/streams.hpp"
#include "simulator/model/branches/twin_trains.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/population_names.hpp"
#include "simulator/model/sections/named_draws.hpp"

namespace spikemux::sim {
namespace {

/// A seed that the user has edited stays, so that the branch is refused.
void keep_seed(const toml::table& ran, const toml::table& given, toml::table& document) {
  toml::table* simulation = document["simulation"].as_table();
  if (simulation != nullptr && are_equal(simulation->get("seed"), given["simulation"]["seed"].node()))
    simulation->insert_or_assign("seed", ran["simulation"]["seed"]);
}

/// Where the edge files of the origin's model and of the branch's file are.
struct Folders {
  Path origins, own;
};

/// Takes the origin's edge file if --set has named that, or if a copy of a run's model has left it behind.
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

void keep_network(const Path& file, const Inheritance& inheritance, toml::table& origin,
                  toml::table& document) {
  const bool is_from_given = inheritance.given && !have_one_mark(origin, document);
  toml::table first = is_from_given ? load_document(*inheritance.given, {}) : toml::table();
  toml::table& given = is_from_given ? first : origin;
  keep_seed(origin, given, document);
  const auto ran = sections_of(origin, "projection"), written = sections_of(given, "projection"),
             now = sections_of(document, "projection");
  for (std::size_t at = 0; at < std::min(ran.size(), now.size()); ++at) {
    keep_edge_file(*ran[at], written.size() == now.size() ? *written[at] : *now[at],
                   {inheritance.model.parent_path(), file.parent_path()}, *now[at]);
  }
}

void keep_noise(toml::table& origin, toml::table& document) {
  const auto ran = sections_of(origin, "stimulus"), now = sections_of(document, "stimulus");
  const std::vector<SectionPair> pairs = pair_sections("stimulus", ran, now);
  for (const auto& [before, at] : pairs) {
    if (before && at && has_placed_stream(*ran[*before], origin))
      now[*at]->insert("stream", (*ran[*before])["stream"].value_or(std::int64_t{0}));
  }
  keep_streams(pairs, ran, now);
}

/// A value that the program has inserted has no place in a file.
void list_placed_streams(toml::table& document) {
  toml::array placed;
  for (const toml::table* stimulus : sections_of(document, "stimulus")) {
    const auto* stream = stimulus->get_as<std::int64_t>("stream");
    if (stream == nullptr || is_from_option(*stream)) continue;
    if (stream->source().path == nullptr || has_placed_stream(*stimulus, document))
      placed.push_back(stream->get());
  }
  document.erase(placed_streams_key);
  if (!placed.empty()) document.insert(placed_streams_key, std::move(placed));
}

}  // namespace

bool has_placed_stream(const toml::table& stimulus, const toml::table& document) {
  const toml::array* placed = document[placed_streams_key].as_array();
  return placed != nullptr && std::any_of(placed->begin(), placed->end(), [&](const toml::node& each) {
           return are_equal(&each, stimulus.get("stream"));
         });
}

AssignedKeys make_branch_model(const Path& file, const ModelOverrides& overrides, toml::table& document) {
  const Inheritance& inheritance = overrides.inheritance.value();
  const bool has_own_file = file != inheritance.model;
  toml::table origin = load_document(inheritance.model, {});
  if (has_own_file) keep_network(file, inheritance, origin, document);
  AssignedKeys assigned = apply_overrides(overrides, document);
  take_population_names(origin, document);
  const bool by_name = asks_for_draws_by_name({origin, "the model"});
  if (has_own_file && !by_name) keep_noise(origin, document);
  pass_new_streams_to_draws(origin, by_name, document);
  list_placed_streams(document);
  if (inheritance.keeps_trains) keep_twins_trains(origin, overrides.quirks, document);
  return assigned;
}

}  // namespace spikemux::sim
