// Witnesses in virtual time. They keep the promises of spikemux/witness.hpp, and no more.
#pragma once

#include <map>

#include "simulation/timeline.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::simulation {

class WitnessStore {
 public:
  explicit WitnessStore(Timeline& timeline) : timeline_(timeline) {}

  /// `on_call` comes before each request and after each answer, and may pause or kill the caller.
  /// `on_swap` comes when one of this caller's swaps takes effect, which may be after its death.
  std::unique_ptr<Witness> open(const std::string& address, std::uint64_t key, std::function<void()> on_call,
                                std::function<void(ByteView)> on_swap);

  /// All records vanish, or only their contents.
  void lose_records(bool only_contents);

  /// One call in so many is slow or fails, loses its answer, or takes effect after its error. 0 is none.
  unsigned mishaps = 0;
  /// Until then, calls fail or hang.
  Duration away_until{};
  /// No swap is on its way after this.
  Duration settled_at() const { return settled_at_; }

 private:
  class Client;

  Timeline& timeline_;
  std::map<std::pair<std::string, std::uint64_t>, std::optional<Witness::Entry>> records_;
  std::uint64_t versions_ = 0;
  Duration settled_at_{};
};

/// That of one launcher.
class SimulatedMemory final : public MachineMemory {
 public:
  void note_claims(const Claims& claims) override { claims_ = claims; }
  Claims claims() override { return claims_; }

 private:
  Claims claims_{};
};

}  // namespace spikemux::simulation
