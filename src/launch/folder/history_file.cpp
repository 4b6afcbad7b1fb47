#include "launch/folder/history_file.hpp"

#include <fmt/format.h>

#include "launch/folder/checked_json.hpp"
#include "launch/folder/manifest.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

constexpr int format_version = 2;

Path history_file(const Path& folder, const HostOptions& host_options) {
  return folder / fmt::format("generation-{}.json", host_options.index.value_or(0));
}

Json json_of(const Generation& generation) {
  return {{"number", generation.number}, {"hosts", generation.machines}, {"voters", generation.voters}};
}

Generation generation_from(const Json& json) {
  return {json.at("number"), json.at("hosts"), json.at("voters")};
}

std::string digest_of_list(const HostOptions& host_options) {
  return hex(checksum(text_bytes(host_options.hosts)));
}

}  // namespace

std::optional<History> read_history(const Path& folder, const HostOptions& host_options,
                                    std::uint64_t run) try {
  const Json json = parse_checked(read_file(history_file(folder, host_options)).value_or(""), format_version);
  if (json.at("format") != format_version || json.at("run") != hex(run) ||
      json.at("list") != digest_of_list(host_options))
    return {};
  History history{.ran = generation_from(json.at("ran")),
                  .votes = json.at("votes"),
                  .commands_ended = json.value("commands_ended", std::uint64_t{0})};
  for (const Json& generation : json.at("entered")) history.entered.push_back(generation_from(generation));
  return history;
} catch (const FormatError&) {
  return {};
} catch (const Json::exception&) {
  return {};
}

History first_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                      Machine machine_count) {
  if (const auto history = read_history(folder, host_options, run)) return *history;
  History history = History::blank(machine_count);
  // Release 0.2.1 had no generations, so its machines have no vote to forget.
  const Path machine_file = folder / fmt::format("machine-{}.json", host_options.index.value_or(0));
  const Json json = Json::parse(read_file(machine_file).value_or(""), nullptr, false);
  const auto has = [&](const char* key, const Json& value) {
    return json.contains(key) && json.at(key) == value;
  };
  history.votes = run != 0 && has("format", 1) && has("hosts", host_options.hosts);
  return history;
}

void write_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                   const History& history) {
  if (host_options.hosts.empty()) return;
  Json entered = Json::array();
  for (const Generation& generation : history.entered) entered.push_back(json_of(generation));
  const std::string text = checked_text({{"format", format_version},
                                         {"run", hex(run)},
                                         {"list", digest_of_list(host_options)},
                                         {"ran", json_of(history.ran)},
                                         {"entered", entered},
                                         {"votes", history.votes},
                                         {"commands_ended", history.commands_ended}});
  if (read_file(history_file(folder, host_options)) != text)
    replace_file(history_file(folder, host_options), text);
}

}  // namespace spikemux::launch
