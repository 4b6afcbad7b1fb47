#include "exchange/group/parcels.hpp"

namespace spikemux::group {

// The plan spreads each origin's data to all, so backwards it leads from all to each origin.
void ParcelPost::deliver(std::vector<Addressed>& parcels, Preamble& preamble, const Member::IdleWork& idle) {
  member_.check();
  received_.resize(plan_.size());
  for (std::size_t i = plan_.size(); i-- > 0;) {
    const Stage& stage = plan_[i];
    send(stage, parcels, preamble);
    received_[i].resize(stage.sends.size());
    member_.receive(lane_, stage.sends, received_[i], idle);
    for (std::size_t j = 0; j < stage.sends.size(); ++j) {
      unpack(stage.sends[j].peer, received_[i][j], parcels, preamble);
    }
  }
  for (const Addressed& parcel : parcels) {
    if (parcel.to != member_.rank()) throw FormatError("a parcel came to the wrong process");
  }
}

void ParcelPost::send(const Stage& stage, std::vector<Addressed>& parcels, const Preamble& preamble) {
  const Layout& layout = member_.layout();
  const auto place = [&](const Addressed& parcel) { return layout.position_of(parcel.to); };
  std::sort(parcels.begin(), parcels.end(),
            [&](const auto& a, const auto& b) { return place(a) < place(b); });

  for (const Transfer& transfer : stage.receives) {
    message_.clear();
    ByteWriter writer(message_);
    preamble.write(writer);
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
    member_.send(lane_, transfer.peer, message_);
  }
  std::erase_if(parcels, [](const Addressed& parcel) { return parcel.from == max_processes; });  // those sent
  shrink_after_burst(message_);
}

void ParcelPost::unpack(Rank from, ByteView message, std::vector<Addressed>& parcels,
                        Preamble& preamble) const {
  ByteReader reader(message);
  preamble.read(from, reader);
  while (!reader.empty()) {
    const std::uint64_t origin = reader.varint();
    const std::uint64_t to = reader.varint();
    if (std::max(origin, to) >= member_.layout().size()) throw FormatError("a parcel names an unknown rank");
    parcels.push_back({static_cast<Rank>(origin), static_cast<Rank>(to), reader.view()});
  }
}

std::size_t ParcelPost::buffer_bytes() const {
  std::size_t bytes = message_.capacity();
  for (const std::vector<Bytes>& messages : received_) {
    for (const Bytes& message : messages) bytes += message.capacity();
  }
  return bytes;
}

}  // namespace spikemux::group
