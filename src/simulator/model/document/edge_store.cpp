#include "simulator/model/document/edge_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/renaming.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/edges/edge_file.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

/// The projections that share a stored file: all of them have a `part`, or none has.
struct Sharers {
  std::string file;
  bool is_set;
  bool has_parts;
  std::vector<toml::table*> projections = {};
};

std::vector<Sharers> sharers_in(toml::table& document) {
  std::vector<Sharers> all;
  std::map<std::tuple<std::string, bool, bool>, std::size_t> positions;
  for (toml::table* projection : sections_of(document, "projection")) {
    const auto* file = projection->get_as<std::string>("file");
    if (file == nullptr) continue;
    const toml::node* part = projection->get("part");
    const bool is_set =
        is_from_option(*file) || is_set_edge_file(file->get()) || (part != nullptr && is_from_option(*part));
    const auto [entry, is_new] = positions.try_emplace({file->get(), is_set, part != nullptr}, all.size());
    if (is_new) all.push_back({file->get(), is_set, part != nullptr});
    all[entry->second].projections.push_back(projection);
  }
  return all;
}

void write_tables(const Sharers& sharers, const Path& from, const Path& to, const EdgeRowReader& read_text) {
  BinaryRowWriter writer(to);
  const auto write_table = [&](std::optional<ByteRange> part) {
    read_edge_rows(from, part, read_text, [&](const EdgeRow& row) { writer.add(row); });
    return writer.end_table();
  };
  if (!sharers.has_parts) {
    write_table({});
    return;
  }
  std::map<std::pair<std::uint64_t, std::uint64_t>, ByteRange> tables;
  for (toml::table* projection : sharers.projections) {
    const auto part = (*projection)["part"];
    const ByteRange given = {part["offset"].value_or(std::uint64_t()),
                             part["bytes"].value_or(std::uint64_t())};
    const auto [table, is_new] = tables.try_emplace({given.first, given.size});
    if (is_new) table->second = write_table(given);
    projection->insert_or_assign("part",
                                 toml::table{{"offset", static_cast<std::int64_t>(table->second.first)},
                                             {"bytes", static_cast<std::int64_t>(table->second.size)}});
    (*projection)["part"].as_table()->is_inline(true);
  }
}

}  // namespace

std::vector<std::string> store_edge_files(toml::table& document, const Path& from, const Path& to,
                                          const EdgeRowReader& read_text) {
  std::vector<std::string> names;
  for (const Sharers& sharers : sharers_in(document)) {
    const std::string name = fmt::format("edges_{}{}.rows", names.size(), sharers.is_set ? "_set" : "");
    const Path draft = to / (name + ".tmp");  // The original may have that very name.
    write_tables(sharers, from / sharers.file, draft, read_text);
    if (const int error = rename_or_error(draft, to / name); error != 0)
      throw DiskError(
          fmt::format("cannot rename {}: {}", draft.string(), std::generic_category().message(error)));
    for (toml::table* projection : sharers.projections) projection->insert_or_assign("file", name);
    names.push_back(name);
  }
  return names;
}

}  // namespace spikemux::sim
