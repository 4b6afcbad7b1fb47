#include "checkpoint/moving/held_items.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t largest_chunk = 64 << 20;

}  // namespace

HeldItems::HeldItems(Placement placement, Rank rank)
    : placement_(std::move(placement)), rank_(rank), items_(placement_.count_on(rank)) {}

void HeldItems::add(SourceId id, ByteView item) {
  if (!wants(id)) return;
  const std::span<std::byte> room = take_room(item.size());
  std::ranges::copy(item, room.begin());
  items_[placement_.index_of(id)] = room;
}

std::span<std::byte> HeldItems::take_room(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (room_.size() < bytes)
    room_ = chunks_.emplace_back(std::max(bytes, std::min(bytes_ / 4, largest_chunk)), RaggedEnd::thrifty);
  bytes_ += bytes;
  return std::exchange(room_, room_.subspan(bytes)).first(bytes);
}

void HeldItems::read(SourceId id, Bytes& item) {
  const ByteView held = of(id);
  item.assign(held.begin(), held.end());
}

ByteView HeldItems::of(SourceId id) const {
  if (id >= placement_.sources() || placement_.rank_of(id) != rank_)
    throw UsageError("a move is asked for the item of another process's source");
  return items_[placement_.index_of(id)];
}

}  // namespace spikemux::checkpoint
