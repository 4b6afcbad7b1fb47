#include "launch/agreement/generation.hpp"

#include <algorithm>

namespace spikemux::launch {
namespace {

void put_generation(ByteWriter& writer, const Generation& generation) {
  writer.varint(generation.number);
  put_machines(writer, generation.machines);
}

Generation get_generation(ByteReader& reader, Machine count) {
  return {reader.varint(), get_machines(reader, count)};
}

}  // namespace

bool History::can_do_with(const MachineSet& machines) const {
  if (std::ranges::includes(machines, ran.machines)) return true;
  const auto is_outnumbered = [&](const Generation& earlier) {
    return 2 * without(earlier.machines, machines).size() < earlier.machines.size();
  };
  return 2 * without(ran.machines, machines).size() <= ran.machines.size() &&
         std::ranges::all_of(entered, is_outnumbered);
}

void History::learn_that_it_ran(const Generation& generation) {
  if (generation.number <= ran.number) return;
  ran = generation;
  std::erase_if(entered, [&](const Generation& one) {
    return one.number <= ran.number || !std::ranges::includes(ran.machines, one.machines);
  });
}

bool History::follow(const History& other) {
  const Generation& next = other.latest();
  History changed = *this;
  changed.learn_that_it_ran(other.ran);
  if (changed.latest() != next) {
    // Only one that knows who runs may add machines. A half that has lost would add itself.
    const bool may_add = other.ran == changed.ran;
    if (next.number <= changed.latest().number || !changed.can_do_with(next.machines) ||
        !(may_add || std::ranges::includes(changed.ran.machines, next.machines)))
      return false;
    changed.entered.push_back(next);
  }
  *this = std::move(changed);
  return true;
}

void put_history(ByteWriter& writer, const History& history) {
  put_generation(writer, history.ran);
  writer.varint(history.entered.size());
  for (const Generation& generation : history.entered) put_generation(writer, generation);
}

History get_history(ByteReader& reader, Machine count) {
  History history{get_generation(reader, count)};
  for (std::size_t left = reader.count(); left > 0; --left)
    history.entered.push_back(get_generation(reader, count));
  return history;
}

}  // namespace spikemux::launch
