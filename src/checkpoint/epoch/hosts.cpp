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

/// Each further entry of a name, with its first. Ascending.
std::vector<Twins> twins_among(std::span<const std::string_view> names) {
  std::map<std::string_view, Machine> firsts;
  std::vector<Twins> twins;
  for (Machine machine = 0; machine < names.size(); ++machine) {
    const auto [first, is_new] = firsts.emplace(names[machine], machine);
    if (!is_new) twins.push_back({machine, first->second});
  }
  return twins;
}

std::vector<std::string> names_of(const Machines& machines) {
  std::vector<std::string> names(machines.count());
  for (Machine machine = 0; machine < machines.count(); ++machine) names[machine] = machines.name(machine);
  return names;
}

/// Collective. A number for each entry, which is the same for those of one host or one of the `racks`.
std::vector<Machine> agree_on_keys(Communicator& communicator, std::span<const std::string> names,
                                   std::span<const std::string> racks) {
  std::vector<std::string_view> hosts(names.size());
  std::ranges::transform(names, hosts.begin(), host_in);
  const auto unite = [](std::vector<Twins>& total, const std::vector<Twins>& other) {
    std::vector<Twins> both;
    std::ranges::set_union(total, other, std::back_inserter(both));
    total = std::move(both);
  };
  std::vector<Machine> own_keys(names.size());
  std::iota(own_keys.begin(), own_keys.end(), 0);
  const auto joined = [](std::vector<Machine> keys, const std::vector<Twins>& all) {
    for (const Twins& twins : all) {
      const Machine one = keys.at(twins[0]);
      const Machine other = keys.at(twins[1]);
      std::ranges::replace(keys, one, other);
    }
    return keys;
  };
  const auto are_all_one = [](const std::vector<Machine>& keys) {
    return std::ranges::count(keys, keys[0]) == std::ssize(keys);
  };
  std::vector<Machine> by_host =
      joined(own_keys, reduce_lists(communicator, Channel::main, twins_among(hosts), unite));
  if (are_all_one(by_host)) by_host = own_keys;
  const std::vector<Machine> by_rack =
      joined(by_host, twins_among(std::vector<std::string_view>(racks.begin(), racks.end())));
  return are_all_one(by_rack) ? by_host : by_rack;
}

}  // namespace

Machines agree_on_hosts(Communicator& communicator, const ListFacts& facts) {
  std::vector<std::string> racks;
  for (Machine position = 0; position < facts.racks.size(); ++position) {
    if (std::ranges::count(facts.left_out, position, &LeftOutMachine::position) == 0)
      racks.push_back(facts.racks[position]);
  }
  const std::vector<Machine> keys = agree_on_keys(communicator, names_of(communicator.machines()), racks);
  return joined_by(communicator.machines(), [&](Machine machine) { return keys[machine]; });
}

FullList agree_on_full_list(Communicator& communicator, const ListFacts& facts) {
  const std::span<const LeftOutMachine> left_out = facts.left_out;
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
  const std::vector<Machine> keys = agree_on_keys(communicator, names, facts.racks);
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
