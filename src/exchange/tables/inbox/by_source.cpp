// Sharing::by_source. Workers claim spikes as they become free, and unpack what they claim. Claims get
// shorter towards the end, so that the workers finish together. None splits a source's spikes.
#include <algorithm>
#include <atomic>
#include <deque>

#include "base/spin.hpp"
#include "exchange/tables/inbox/part.hpp"

namespace spikemux::tables {
namespace {

/// A claim must be worth the chain of cache misses that it begins with, and give long batches.
constexpr double fewest_claimed_deliveries = 4096;
constexpr double fewest_claimed_rows_per_type = 32;
/// Bounds what a worker unpacks for itself.
constexpr std::size_t most_claimed_spikes = 2048;

std::size_t fewest_claimed_spikes(const Tables& tables) {
  const double types_per_row =
      static_cast<double>(tables.rows[0].sections().size()) / tables.rows_per_source();
  const double for_batches = types_per_row * fewest_claimed_rows_per_type * tables.synapses_per_source();
  // Long rows make long batches by themselves.
  const double deliveries = std::clamp(for_batches, fewest_claimed_deliveries, 4 * fewest_claimed_deliveries);
  return static_cast<std::size_t>(deliveries / tables.synapses_per_source());
}

/// A block that is divided among several claims. The first to need it unpacks it for all.
struct alignas(64) SharedBlock {
  enum class State { packed, unpacking, ready };

  /// As far into the wanted spikes as `place` is into all, or further, so as to split no source's.
  const Spike* boundary(std::size_t place) const {
    std::size_t at = place * spikes.size() / count;
    while (at > 0 && at < spikes.size() && spikes[at].source == spikes[at - 1].source) ++at;
    return spikes.data() + at;
  }

  std::atomic<State> state = State::packed;
  std::size_t block = 0;
  std::size_t count = 0;  ///< Of its spikes, unwanted ones too.
  std::vector<Spike> spikes;
};

/// The blocks from `first` up to `end`, or else those places among the spikes of a shared block.
struct Claim {
  std::size_t first;
  std::size_t end;
  SharedBlock* shared = nullptr;
};

class PartBySource final : public AdmittedPart {
 public:
  PartBySource(const Tables& tables, const SpikeRouter& router)
      : router_(router), workers_(tables.workers), fewest_claimed_spikes_(fewest_claimed_spikes(tables)) {}

  void divide(const Blocks& blocks, InboxReader& /*admitter*/) override {
    const std::size_t shortest = std::min(fewest_claimed_spikes_, blocks.spikes / workers_) + 1;
    std::size_t left = blocks.spikes;
    // A claim for each worker takes about half of what is left.
    const auto length = [&] {
      return std::max(shortest, std::min(left / (2 * workers_), most_claimed_spikes));
    };
    claims_.clear();
    std::size_t shared = 0;
    std::size_t room = 0;  // in the last claim, if that is of whole blocks
    for (std::size_t index = 0; index < blocks.counts.size(); ++index) {
      const std::size_t block = blocks.first + index;
      const std::size_t count = blocks.counts[index];
      const std::size_t left_after = left - count;
      if (count / 2 < room) {
        ++claims_.back().end;
      } else if (room = length(); count <= room + room / 2) {
        claims_.push_back({block, block + 1});
      } else {
        if (shared == shared_.size()) shared_.emplace_back();
        SharedBlock& divided = shared_[shared++];
        divided.block = block;
        divided.count = count;
        divided.state.store(SharedBlock::State::packed, std::memory_order_relaxed);
        for (std::size_t first = 0; first < count; first = claims_.back().end) {
          left = left_after + count - first;
          claims_.push_back({first, count - first <= length() * 3 / 2 ? count : first + length(), &divided});
        }
      }
      room -= std::min(room, count);
      left = left_after;
    }
    shared_.resize(std::min(shared_.size(), 2 * shared + 1));  // after a burst
    next_claim_.store(0, std::memory_order_relaxed);
  }

  bool next_slice(InboxReader& reader) override {
    // Looking first keeps the line shared among those that only learn of the end.
    if (reader.slice++ > 0 && next_claim_.load(std::memory_order_relaxed) >= claims_.size()) return false;
    const std::size_t index = next_claim_.fetch_add(1, std::memory_order_relaxed);
    if (index >= claims_.size()) return false;
    const Claim claim = claims_[index];
    if (claim.shared == nullptr) {
      reader.unpack(router_, claim.first, claim.end, reader.scratch);
      reader.unread = reader.scratch;
    } else {
      await_unpacked(*claim.shared, reader);
      reader.unread = {claim.shared->boundary(claim.first), claim.shared->boundary(claim.end)};
    }
    return true;
  }

  std::size_t bytes() const override {
    std::size_t bytes = claims_.capacity() * sizeof(Claim);
    for (const SharedBlock& shared : shared_)
      bytes += sizeof shared + shared.spikes.capacity() * sizeof(Spike);
    return bytes;
  }

 private:
  /// Waiting for another worker's unpacking takes no longer than repeating it would.
  void await_unpacked(SharedBlock& shared, InboxReader& reader) const {
    using enum SharedBlock::State;
    const auto is_ready = [&] { return shared.state.load(std::memory_order_acquire) == ready; };
    if (is_ready()) return;
    if (SharedBlock::State expected = packed; !shared.state.compare_exchange_strong(expected, unpacking)) {
      while (!spin_until(std::chrono::milliseconds(2), is_ready)) continue;
      return;
    }
    try {
      reader.unpack(router_, shared.block, shared.block + 1, shared.spikes);
    } catch (...) {
      shared.spikes.clear();
      shared.state = ready;
      throw;
    }
    shared.state = ready;
  }

  const SpikeRouter& router_;
  std::size_t workers_;
  std::size_t fewest_claimed_spikes_;
  std::vector<Claim> claims_;
  std::deque<SharedBlock> shared_;
  alignas(64) std::atomic<std::size_t> next_claim_ = 0;
};

}  // namespace

std::unique_ptr<AdmittedPart> make_part_by_source(const Tables& tables, const SpikeRouter& router) {
  return std::make_unique<PartBySource>(tables, router);
}

}  // namespace spikemux::tables
