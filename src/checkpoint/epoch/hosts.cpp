#include "checkpoint/epoch/hosts.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

using Twins = std::array<Machine, 2>;

/// Of HOST, HOST:PORT or [IPV6]:PORT.
std::string_view host_in(std::string_view name) {
  if (name.starts_with('[')) return name.substr(1, name.find(']') - 1);
  return std::ranges::count(name, ':') == 1 ? name.substr(0, name.find(':')) : name;
}

/// Each further entry of a host, with its first. Ascending.
std::vector<Twins> twins_among(std::span<const std::string> names) {
  std::map<std::string_view, Machine> firsts;
  std::vector<Twins> twins;
  for (Machine machine = 0; machine < names.size(); ++machine) {
    const auto [first, is_new] = firsts.emplace(host_in(names[machine]), machine);
    if (!is_new) twins.push_back({machine, first->second});
  }
  return twins;
}

std::vector<std::string> names_of(const Machines& machines) {
  std::vector<std::string> names(machines.count());
  for (Machine machine = 0; machine < machines.count(); ++machine) names[machine] = machines.name(machine);
  return names;
}

/// Collective. A number for each entry, which is the same for those of one host.
std::vector<Machine> agree_on_keys(Communicator& communicator, std::span<const std::string> names) {
  const auto unite = [](std::vector<Twins>& total, const std::vector<Twins>& other) {
    std::vector<Twins> both;
    std::ranges::set_union(total, other, std::back_inserter(both));
    total = std::move(both);
  };
  std::vector<Machine> keys(names.size());
  std::iota(keys.begin(), keys.end(), 0);
  for (const Twins& twins : reduce_lists(communicator, Channel::main, twins_among(names), unite)) {
    const Machine one = keys.at(twins[0]);
    const Machine other = keys.at(twins[1]);
    std::ranges::replace(keys, one, other);
  }
  return keys;
}

}  // namespace

Machines agree_on_hosts(Communicator& communicator) {
  const std::vector<Machine> keys = agree_on_keys(communicator, names_of(communicator.machines()));
  return joined_by(communicator.machines(), [&](Machine machine) { return keys[machine]; });
}

FullList agree_on_full_list(Communicator& communicator, std::span<const LeftOutMachine> left_out) {
  if (left_out.empty()) return {};
  const Machines& machines = communicator.machines();
  std::vector<std::string> names = names_of(machines);
  std::vector<Machine> positions(machines.count());
  std::iota(positions.begin(), positions.end(), 0);
  for (const auto& [position, name] : left_out) {
    if (position > names.size())
      throw UsageError("a machine that is left out lies beyond the end of the list");
    names.insert(names.begin() + position, name);
    for (Machine& each : positions) each += each >= position ? 1 : 0;
  }
  const std::vector<Machine> keys = agree_on_keys(communicator, names);
  const Machines entries = Machines::in_blocks(names, static_cast<Rank>(names.size()));
  const Machines hosts = joined_by(entries, [&](Machine entry) { return keys[entry]; });
  FullList list{.length = hosts.count(), .left_out = static_cast<Machine>(left_out.size())};
  for (Rank rank = 0; rank < machines.processes(); ++rank)
    list.places.push_back(hosts.of(positions[machines.of(rank)]));
  return list;
}

Machines joined_by(const Machines& groups, const std::function<Machine(Machine)>& key_of) {
  std::map<Machine, Machine> numbers;
  std::vector<std::string> names;
  std::vector<Machine> number_of_rank(groups.processes());
  for (Machine group = 0; group < groups.count(); ++group) {
    const auto [number, is_new] = numbers.emplace(key_of(group), names.size());
    if (is_new) names.push_back(groups.name(group));
    for (const Rank rank : groups.ranks_on(group)) number_of_rank[rank] = number->second;
  }
  return names.size() == 1 ? groups : Machines(std::move(names), std::move(number_of_rank));
}

}  // namespace spikemux::checkpoint
