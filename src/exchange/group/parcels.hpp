// Carries data that differs by receiver through a plan's stages.
#pragma once

#include <vector>

#include "exchange/group/round.hpp"

namespace spikemux::group {

/// What every message of a round says besides its parcels.
class Preamble {
 public:
  virtual ~Preamble() = default;
  virtual void write(ByteWriter& /*writer*/) const {}
  virtual void read(Rank /*from*/, ByteReader& /*reader*/) {}
};

struct Addressed {
  Rank from = 0;
  Rank to = 0;
  ByteView bytes;
};

class ParcelPost final : Round::Content {
 public:
  ParcelPost(Member& member, StreamId stream, const RoutePlan& plan);

  /// Collective. Once the round is complete, `parcels` holds those for this process, which stay valid until
  /// the next call. Every process hears from every other, through relays if need be, even if it has no parcel
  /// for it.
  Round& begin(std::vector<Addressed>& parcels, Preamble& preamble);
  /// Delivers the parcels, and waits until all have arrived.
  void deliver(std::vector<Addressed>& parcels, Preamble& preamble);
  std::size_t buffer_bytes() const { return message_.capacity() + round_.buffer_bytes(); }

 private:
  void send(std::size_t stage) override;
  std::uint32_t read(const Transfer& transfer, ByteView message) override;

  Member& member_;
  StreamId stream_;
  RoutePlan plan_;
  Round round_;
  std::vector<Addressed>* parcels_ = nullptr;
  Preamble* preamble_ = nullptr;
  Bytes message_;
};

}  // namespace spikemux::group
