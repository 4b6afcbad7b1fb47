#include "checkpoint/recovery/rewrite.hpp"

#include <map>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t round_bytes = 16 << 20;

/// The items of several parts, with one of them open at a time.
class Supply {
 public:
  Supply(const Context& context, std::span<const Path> files) : context_(context), files_(files) {}

  bool has_more() {
    while ((!scan_ || scan_->done()) && !files_.empty()) {
      scan_.reset();
      part_.emplace(context_.disk, files_.front());
      files_ = files_.subspan(1);
      counts_.add(part_->counts());
      // Suppliers start at different places, lest they all send to the same process in the same round.
      scan_.emplace(*part_, static_cast<double>(context_.rank()) / context_.communicator.size());
    }
    return scan_ && !scan_->done();
  }

  std::pair<SourceId, ByteView> next() { return scan_->next(); }
  /// The counts of the parts opened so far.
  const Counts& counts() const { return counts_; }

 private:
  const Context& context_;
  std::span<const Path> files_;
  std::optional<PartReader> part_;
  std::optional<PartReader::Scan> scan_;
  Counts counts_;
};

/// Adds this process's own items to `part`, and gives a round's worth of the others'.
std::vector<Parcel> next_parcels(const Context& context, Supply& supply, ItemWriter& part) {
  std::map<Rank, Bytes> by_owner;
  for (std::size_t bytes = 0; bytes < round_bytes && supply.has_more();) {
    const auto [id, item] = supply.next();
    const Rank owner = context.placement.rank_of(id);
    bytes += sizeof id + item.size();
    if (owner == context.rank()) {
      part.add(id, item);
    } else {
      ByteWriter output(by_owner[owner]);
      output.put(id);
      output.array(item);
    }
  }
  std::vector<Parcel> parcels;
  parcels.reserve(by_owner.size());
  for (auto& [owner, bytes] : by_owner) parcels.push_back({owner, std::move(bytes)});
  return parcels;
}

}  // namespace

Counts gather_own_items(const Context& context, std::span<const Path> supplied, ItemWriter& part) {
  Communicator& communicator = context.communicator;
  Supply supply(context, supplied);
  while (holds_anywhere(communicator, Channel::main, supply.has_more())) {
    for (const Parcel& parcel : communicator.all_to_all(Channel::main, next_parcels(context, supply, part))) {
      for (ByteReader input(parcel.bytes); !input.empty();) {
        const auto id = input.get<SourceId>();
        part.add(id, input.view());
      }
    }
  }
  return supply.counts();
}

CheckpointId rewrite_checkpoint(const Context& context, Step step, const PartSurvey& parts) {
  std::unique_ptr<PartWriter> part = begin_part(context, step, parts.anchor, parts.chain);
  const Counts counts = gather_own_items(context, parts.supplied, *part);
  return store_part(context, std::move(part), {step, step}, {}, counts).value();
}

}  // namespace spikemux::checkpoint
