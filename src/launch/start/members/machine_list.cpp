#include "launch/start/members/machine_list.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <map>
#include <sstream>

namespace spikemux::launch {
namespace {

constexpr unsigned last_port = 65535;

Endpoint parse_endpoint(const std::string& entry) {
  const bool bracketed = entry.starts_with('[');
  const std::size_t host_end = bracketed ? entry.find(']') : entry.find(':');
  const std::size_t colon = entry.find(':', host_end);
  Endpoint endpoint{bracketed ? entry.substr(1, host_end - 1) : entry.substr(0, host_end), default_port};
  bool valid = !endpoint.host.empty() && !(bracketed && host_end == std::string::npos);
  if (colon != std::string::npos) {
    const char* end = entry.data() + entry.size();
    const auto parsed = std::from_chars(entry.data() + colon + 1, end, endpoint.port);
    valid = valid && parsed.ec == std::errc() && parsed.ptr == end && endpoint.port > 0;
  }
  if (!valid) throw InputError(fmt::format("--hosts: '{}' is not HOST, HOST:PORT or [IPV6]:PORT", entry));
  return endpoint;
}

std::string trimmed(std::string text) {
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  return text.erase(0, text.find_first_not_of(" \t\r\n"));
}

}  // namespace

MachineList::MachineList(std::string_view list) {
  std::istringstream entries(list.empty() ? this_host_name() : std::string(list));
  for (std::string entry; std::getline(entries, entry, ',');) {
    launchers_.push_back(parse_endpoint(names_.emplace_back(trimmed(entry))));
  }
  if (count() > max_processes) throw InputError(fmt::format("--hosts may list {} at most", max_processes));
}

MachineList MachineList::only(std::span<const Machine> positions) const {
  std::vector<std::string> names;
  for (const Machine position : positions) names.push_back(names_.at(position));
  return MachineList(fmt::to_string(fmt::join(names, ",")));
}

MachineList MachineList::on_next_ports() const {
  std::vector<std::string> names;
  for (const auto& [host, port] : launchers_) {
    const bool is_ipv6 = host.find(':') != std::string::npos;
    names.push_back(fmt::format("{}:{}", is_ipv6 ? "[" + host + "]" : host, port + 1));
  }
  return MachineList(fmt::to_string(fmt::join(names, ",")));
}

std::string MachineList::text() const { return fmt::to_string(fmt::join(names_, ",")); }

Machines MachineList::machines(Rank processes) const {
  if (processes < count()) {
    throw InputError(
        fmt::format("--processes {} leaves some of the {} machines without one", processes, count()));
  }
  return Machines::in_blocks(names_, processes);
}

std::vector<Endpoint> MachineList::rank_endpoints(const Machines& machines, unsigned further) const {
  std::map<std::pair<std::string, unsigned>, Machine> users;
  std::vector<Endpoint> endpoints;
  for (Machine machine = 0; machine < count(); ++machine) {
    const Endpoint& launcher = launchers_[machine];
    const unsigned last = launcher.port + machines.ranks_on(machine).size() + further;
    const auto needs = [&] {
      return fmt::format("--hosts: {} needs ports {} to {}", names_[machine], launcher.port, last);
    };
    if (last > last_port)
      throw InputError(fmt::format("{}, but {} is the last there is", needs(), last_port));
    for (unsigned port = launcher.port; port <= last; ++port) {
      const auto [user, is_free] = users.emplace(std::pair(launcher.host, port), machine);
      if (!is_free)
        throw InputError(fmt::format("{}, but {} needs {} too", needs(), names_[user->second], port));
      if (port > launcher.port + further)
        endpoints.push_back({launcher.host, static_cast<std::uint16_t>(port)});
    }
  }
  return endpoints;
}

CoreSharers MachineList::sharers(Machine own, Rank processes) const {
  const Machines layout = machines(processes);
  const Endpoint& here = launchers_[own];
  CoreSharers sharers{0, static_cast<Rank>(layout.ranks_on(own).size()), 0};
  for (Machine machine = 0; machine < count(); ++machine) {
    const Endpoint& there = launchers_[machine];
    if (machine == own) sharers.first = sharers.total;
    if (there.host == here.host || (there.is_loopback() && here.is_loopback()))
      sharers.total += layout.ranks_on(machine).size();
  }
  return sharers;
}

std::string this_host_name() {
  std::array<char, 256> name{};
  return gethostname(name.data(), name.size() - 1) == 0 && name[0] != 0 ? name.data() : "localhost";
}

}  // namespace spikemux::launch
