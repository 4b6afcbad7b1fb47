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
std::vector<Twins> twins_among(const Machines& machines) {
  std::map<std::string_view, Machine> firsts;
  std::vector<Twins> twins;
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    const auto [first, is_new] = firsts.emplace(host_in(machines.name(machine)), machine);
    if (!is_new) twins.push_back({machine, first->second});
  }
  return twins;
}

}  // namespace

Machines agree_on_hosts(Communicator& communicator) {
  const Machines& machines = communicator.machines();
  const auto unite = [](std::vector<Twins>& total, const std::vector<Twins>& other) {
    std::vector<Twins> both;
    std::ranges::set_union(total, other, std::back_inserter(both));
    total = std::move(both);
  };
  std::vector<Machine> keys(machines.count());
  std::iota(keys.begin(), keys.end(), 0);
  for (const Twins& twins : reduce_lists(communicator, Channel::main, twins_among(machines), unite)) {
    const Machine one = keys.at(twins[0]);
    const Machine other = keys.at(twins[1]);
    std::ranges::replace(keys, one, other);
  }
  return joined_by(machines, [&](Machine machine) { return keys[machine]; });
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
