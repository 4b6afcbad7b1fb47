#include "launch/agreement/generation.hpp"

#include <algorithm>

namespace spikemux::launch {
namespace {

bool may_replace(const Generation& next, const Generation& earlier) {
  if (std::ranges::includes(next.machines, earlier.machines)) return true;
  return 2 * without(earlier.machines, next.voters).size() < earlier.machines.size();
}

void put_generation(ByteWriter& writer, const Generation& generation) {
  writer.varint(generation.number);
  put_machines(writer, generation.machines);
  put_machines(writer, generation.voters);
}

Generation get_generation(ByteReader& reader, Machine count) {
  return {reader.varint(), get_machines(reader, count), get_machines(reader, count)};
}

}  // namespace

void History::learn_that_it_ran(const Generation& generation) {
  if (generation.number <= ran.number) return;
  ran = generation;
  std::erase_if(entered, [&](const Generation& one) { return one.number <= ran.number; });
}

bool History::follow(const History& other, Machine machine) {
  const Generation& next = other.latest();
  History changed = *this;
  changed.learn_that_it_ran(other.ran);
  if (changed.latest() != next) {
    if (contains(next.voters, machine) && !votes) return false;  // that was its predecessor
    const auto is_replaceable = [&](const Generation& earlier) {
      return next.number > earlier.number && may_replace(next, earlier);
    };
    if (!is_replaceable(changed.ran) || !std::ranges::all_of(changed.entered, is_replaceable)) return false;
    changed.entered.push_back(next);
  }
  *this = std::move(changed);
  return true;
}

void put_history(ByteWriter& writer, const History& history) {
  put_generation(writer, history.ran);
  writer.varint(history.entered.size());
  for (const Generation& generation : history.entered) put_generation(writer, generation);
  writer.varint(history.votes ? 1 : 0);
}

History get_history(ByteReader& reader, Machine count) {
  History history{get_generation(reader, count)};
  for (std::size_t left = reader.count(); left > 0; --left)
    history.entered.push_back(get_generation(reader, count));
  history.votes = reader.varint() != 0;
  return history;
}

}  // namespace spikemux::launch
