#include "launch/agreement/generation.hpp"

#include <algorithm>
#include <numeric>

namespace spikemux::launch {
namespace {

bool may_replace(const Generation& next, const Generation& earlier) {
  if (std::ranges::includes(next.hosts, earlier.hosts)) return true;
  const std::size_t votes =
      std::ranges::count_if(earlier.hosts, [&](Machine host) { return contains(next.voters, host); });
  return 2 * votes > earlier.hosts.size();
}

void put_generation(ByteWriter& writer, const Generation& generation, Machine count) {
  writer.varint(generation.number);
  put_hosts(writer, generation.hosts, count);
  put_hosts(writer, generation.voters, count);
}

Generation get_generation(ByteReader& reader, Machine count) {
  return {reader.varint(), get_hosts(reader, count), get_hosts(reader, count)};
}

}  // namespace

bool contains(const HostSet& hosts, Machine host) { return std::ranges::binary_search(hosts, host); }

History History::blank(Machine hosts) {
  HostSet all(hosts);
  std::iota(all.begin(), all.end(), 0);
  return {.ran = {.hosts = std::move(all)}};
}

void History::learn_that_it_ran(const Generation& generation) {
  if (generation.number <= ran.number) return;
  ran = generation;
  std::erase_if(entered, [&](const Generation& one) { return one.number <= ran.number; });
}

bool History::follow(const History& other, Machine host) {
  const Generation& next = other.latest();
  History changed = *this;
  changed.learn_that_it_ran(other.ran);
  if (changed.latest() != next) {
    if (!votes && contains(next.voters, host)) return false;  // It has lost its disk since it was counted.
    const auto is_replaceable = [&](const Generation& earlier) {
      return next.number > earlier.number && may_replace(next, earlier);
    };
    if (!is_replaceable(changed.ran) || !std::ranges::all_of(changed.entered, is_replaceable)) return false;
    changed.entered.push_back(next);
  }
  *this = std::move(changed);
  return true;
}

void put_hosts(ByteWriter& writer, const HostSet& hosts, Machine count) {
  Bytes bits((count + 7) / 8);
  for (const Machine host : hosts) bits.at(host / 8) |= std::byte{1} << host % 8;
  writer.raw(bits);
}

HostSet get_hosts(ByteReader& reader, Machine count) {
  const ByteView bits = reader.raw((count + 7) / 8);
  HostSet hosts;
  for (Machine host = 0; host < count; ++host) {
    if ((bits[host / 8] >> host % 8 & std::byte{1}) != std::byte{0}) hosts.push_back(host);
  }
  return hosts;
}

void put_history(ByteWriter& writer, const History& history, Machine count) {
  put_generation(writer, history.ran, count);
  writer.varint(history.entered.size());
  for (const Generation& generation : history.entered) put_generation(writer, generation, count);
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
