#include "launch/agreement/generation.hpp"

#include <algorithm>
#include <numeric>

namespace spikemux::launch {
namespace {

std::size_t count_in(const Generation& generation, const MachineSet& among) {
  return std::ranges::count_if(generation.machines,
                               [&](Machine machine) { return contains(among, machine); });
}

bool may_replace(const Generation& next, const Generation& earlier) {
  if (std::ranges::includes(next.machines, earlier.machines)) return true;
  const std::size_t margin = count_in(earlier, next.doubted) > 0 ? 1 : 0;
  return 2 * count_in(earlier, next.voters) > earlier.machines.size() + margin;
}

void put_generation(ByteWriter& writer, const Generation& generation, Machine count) {
  writer.varint(generation.number);
  put_machines(writer, generation.machines, count);
  put_machines(writer, generation.voters, count);
  put_machines(writer, generation.doubted, count);
}

Generation get_generation(ByteReader& reader, Machine count) {
  return {reader.varint(), get_machines(reader, count), get_machines(reader, count),
          get_machines(reader, count)};
}

}  // namespace

bool contains(const MachineSet& machines, Machine machine) {
  return std::ranges::binary_search(machines, machine);
}

bool is_remembered(const Generation& next, const Generation& earlier) {
  return 2 * count_in(earlier, next.voters) >= earlier.machines.size();
}

History History::blank(Machine machine_count) {
  MachineSet all(machine_count);
  std::iota(all.begin(), all.end(), 0);
  return {.ran = {.machines = std::move(all)}};
}

void History::learn_that_it_ran(const Generation& generation) {
  if (generation.number <= ran.number) return;
  ran = generation;
  std::erase_if(entered, [&](const Generation& one) { return one.number <= ran.number; });
}

bool History::note_joining(Epoch started, bool is_behind) {
  if (has_joined() && !is_in_doubt && started <= epoch) return false;
  if (is_behind && !votes && started == 0) return false;
  *this = {
      .ran = latest(), .votes = true, .commands_ended = commands_ended, .epoch = std::max(epoch, started)};
  return true;
}

bool History::follow(const History& other, Machine machine) {
  const Generation& next = other.latest();
  History changed = *this;
  changed.learn_that_it_ran(other.ran);
  if (changed.latest() != next) {
    // Its disk may have been lost or put back since it was counted.
    if (contains(next.voters, machine) && (!votes || (is_in_doubt && !contains(next.doubted, machine))))
      return false;
    const auto is_replaceable = [&](const Generation& earlier) {
      return next.number > earlier.number && may_replace(next, earlier);
    };
    if (!is_replaceable(changed.ran) || !std::ranges::all_of(changed.entered, is_replaceable)) return false;
    changed.entered.push_back(next);
  }
  *this = std::move(changed);
  return true;
}

void put_machines(ByteWriter& writer, const MachineSet& machines, Machine count) {
  Bytes bits((count + 7) / 8);
  for (const Machine machine : machines) bits.at(machine / 8) |= std::byte{1} << machine % 8;
  writer.raw(bits);
}

MachineSet get_machines(ByteReader& reader, Machine count) {
  const ByteView bits = reader.raw((count + 7) / 8);
  MachineSet machines;
  for (Machine machine = 0; machine < count; ++machine) {
    if ((bits[machine / 8] >> machine % 8 & std::byte{1}) != std::byte{0}) machines.push_back(machine);
  }
  return machines;
}

void put_history(ByteWriter& writer, const History& history, Machine count) {
  put_generation(writer, history.ran, count);
  writer.varint(history.entered.size());
  for (const Generation& generation : history.entered) put_generation(writer, generation, count);
  writer.varint(history.votes ? 1 : 0);
  writer.varint(history.commands_ended);
  writer.varint(history.is_in_doubt ? 1 : 0);
  writer.put(history.epoch);
}

History get_history(ByteReader& reader, Machine count) {
  History history{get_generation(reader, count)};
  for (std::size_t left = reader.count(); left > 0; --left)
    history.entered.push_back(get_generation(reader, count));
  history.votes = reader.varint() != 0;
  history.commands_ended = reader.varint();
  history.is_in_doubt = reader.varint() != 0;
  history.epoch = reader.get<Epoch>();
  return history;
}

}  // namespace spikemux::launch
