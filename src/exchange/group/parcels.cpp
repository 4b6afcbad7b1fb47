#include "exchange/group/parcels.hpp"

namespace spikemux::group {
namespace {

/// A plan spreads each origin's data to all, so backwards it leads from all to each origin.
RoutePlan backwards(RoutePlan plan) {
  std::reverse(plan.begin(), plan.end());
  for (Stage& stage : plan) stage.sends.swap(stage.receives);
  return plan;
}

}  // namespace

ParcelPost::ParcelPost(Member& member, StreamId stream, const RoutePlan& plan)
    : member_(member), stream_(stream), plan_(backwards(plan)), round_(member, stream, plan_) {}

Round& ParcelPost::begin(std::vector<Addressed>& parcels, Preamble& preamble) {
  member_.check();
  parcels_ = &parcels;
  preamble_ = &preamble;
  round_.begin(*this);
  return round_;
}

void ParcelPost::deliver(std::vector<Addressed>& parcels, Preamble& preamble) {
  begin(parcels, preamble);
  while (!round_.is_complete()) {
    if (round_.look(true)) round_.relay();
  }
}

void ParcelPost::send(std::size_t stage) {
  std::vector<Addressed>& parcels = *parcels_;
  const Layout& layout = member_.layout();
  const auto place = [&](const Addressed& parcel) { return layout.position_of(parcel.to); };
  std::sort(parcels.begin(), parcels.end(),
            [&](const auto& a, const auto& b) { return place(a) < place(b); });

  for (const Transfer& transfer : plan_[stage].sends) {
    message_.clear();
    ByteWriter writer(message_);
    preamble_->write(writer);
    const auto first = std::partition_point(parcels.begin(), parcels.end(), [&](const Addressed& parcel) {
      return place(parcel) < transfer.origins.first;
    });
    for (std::size_t i = 0; i < parcels.size(); ++i) {
      Addressed& parcel = parcels[(first - parcels.begin() + i) % parcels.size()];
      if (!layout.contains(transfer.origins, parcel.to)) break;
      writer.varint(std::exchange(parcel.from, max_processes));
      writer.varint(parcel.to);
      writer.array(parcel.bytes);
    }
    member_.send(stream_, transfer.peer, message_);
  }
  std::erase_if(parcels, [](const Addressed& parcel) { return parcel.from == max_processes; });  // those sent
  shrink_after_burst(message_);
}

std::uint32_t ParcelPost::read(const Transfer& transfer, ByteView message) {
  const Layout& layout = member_.layout();
  ByteReader reader(message);
  preamble_->read(transfer.peer, reader);
  while (!reader.empty()) {
    const std::uint64_t origin = reader.varint();
    const std::uint64_t to = reader.varint();
    if (std::max(origin, to) >= layout.size()) throw FormatError("a parcel names an unknown rank");
    parcels_->push_back({static_cast<Rank>(origin), static_cast<Rank>(to), reader.view()});
    if (!layout.contains(transfer.origins, parcels_->back().to)) {
      throw FormatError("a parcel came to the wrong process");
    }
  }
  return transfer.origins.count;
}

}  // namespace spikemux::group
