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
  History history{.ran = generation_from(json.at("ran")), .votes = json.at("votes")};
  for (const Json& generation : json.at("entered")) history.entered.push_back(generation_from(generation));
  return history;
} catch (const FormatError&) {
  return {};
} catch (const Json::exception&) {
  return {};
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
                                         {"votes", history.votes}});
  if (read_file(history_file(folder, host_options)) != text)
    replace_file(history_file(folder, host_options), text);
}

}  // namespace spikemux::launch
