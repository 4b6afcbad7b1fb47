// Carries data that differs by receiver through a plan's stages.
#pragma once

#include <functional>
#include <vector>

#include "exchange/group/member.hpp"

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

class ParcelPost {
 public:
  ParcelPost(Member& member, Lane lane, const Plan& plan) : member_(member), lane_(lane), plan_(plan) {}

  /// Collective. Replaces `parcels` by those for this process, which stay valid until the next call. Every
  /// process hears from every other, through relays if need be, even if it has no parcel for it.
  void deliver(std::vector<Addressed>& parcels, Preamble& preamble, const Member::IdleWork& idle = {});
  std::size_t buffer_bytes() const;

 private:
  void send(const Stage& stage, std::vector<Addressed>& parcels, const Preamble& preamble);
  void unpack(Rank from, ByteView message, std::vector<Addressed>& parcels, Preamble& preamble) const;

  Member& member_;
  Lane lane_;
  const Plan& plan_;
  std::vector<std::vector<Bytes>> received_;  // by stage
  Bytes message_;
};

}  // namespace spikemux::group
