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
  Supply(const Context& context, std::span<const SuppliedPart> files) : context_(context), files_(files) {}

  bool has_more() {
    while ((!scan_ || scan_->done()) && !files_.empty()) {
      scan_.reset();
      file_ = &files_.front();
      part_.emplace(context_.disk, file_->file);
      files_ = files_.subspan(1);
      counts_.add(part_->counts());
      begin_scan();
    }
    return scan_ && !scan_->done();
  }

  std::pair<SourceId, ByteView> next() { return scan_->next(); }
  /// That of the next item.
  const SuppliedPart& file() const { return *file_; }
  /// The counts of the parts opened so far.
  const Counts& counts() const { return counts_; }

 private:
  void begin_scan() {
    const auto is_wanted = [&](const ItemEntry& entry) {
      return !file_->leaves_own || context_.placement.rank_of(entry.id) != context_.rank();
    };
    if (2 * std::ranges::count_if(part_->index(), is_wanted) > std::ssize(part_->index())) {
      // Suppliers start at different places, lest they all send to the same process in the same round.
      scan_.emplace(*part_, static_cast<double>(context_.rank()) / context_.communicator.size());
      return;
    }
    std::vector<ItemEntry> wanted;
    std::ranges::copy_if(part_->index(), std::back_inserter(wanted), is_wanted);
    scan_.emplace(*part_, wanted);
  }

  const Context& context_;
  std::span<const SuppliedPart> files_;
  const SuppliedPart* file_ = nullptr;
  std::optional<PartReader> part_;
  std::optional<PartReader::Scan> scan_;
  Counts counts_;
};

/// Gives this process's own items to `take`, and returns a round's worth of the others'.
std::vector<Parcel> next_parcels(const Context& context, Supply& supply, const ItemSink& take) {
  std::map<Rank, Bytes> by_owner;
  const std::size_t state = supply.has_more() ? supply.file().state : 0;
  for (std::size_t bytes = 0; bytes < round_bytes && supply.has_more();) {
    if (supply.file().state != state) break;  // A replay may be waiting for it.
    const auto [id, item] = supply.next();
    const Rank owner = context.placement.rank_of(id);
    bytes += sizeof id + item.size();
    if (owner != context.rank()) {
      ByteWriter output(by_owner[owner]);
      output.varint(supply.file().state);
      output.put(id);
      output.array(item);
    } else if (!supply.file().leaves_own) {
      take(supply.file().state, id, item);
    }
  }
  std::vector<Parcel> parcels;
  parcels.reserve(by_owner.size());
  for (auto& [owner, bytes] : by_owner) parcels.push_back({owner, std::move(bytes)});
  return parcels;
}

}  // namespace

Counts send_to_owners(const Context& context, std::span<const SuppliedPart> supplied, const ItemSink& take,
                      Channel channel, const Pace& pace) {
  constexpr std::uint64_t none = ~std::uint64_t{0};
  Communicator& communicator = context.communicator;
  Supply supply(context, supplied);
  for (;;) {
    const std::uint64_t own = supply.has_more() ? supply.file().state : none;
    const std::vector<std::uint64_t> least =
        all_reduce(communicator, channel, {own, pace.limit ? pace.limit() : none}, Reduction::min);
    if (least[0] == none) return supply.counts();
    const bool is_held_up = least[0] >= least[1];
    if (pace.on_progress) pace.on_progress(least[0], is_held_up);
    if (is_held_up) continue;
    std::vector<Parcel> parcels =
        own < least[1] ? next_parcels(context, supply, take) : std::vector<Parcel>();
    for (const Parcel& parcel : communicator.all_to_all(channel, std::move(parcels))) {
      for (ByteReader input(parcel.bytes); !input.empty();) {
        const std::size_t state = input.varint();
        const auto id = input.get<SourceId>();
        take(state, id, input.view());
      }
    }
  }
}

CheckpointId rewrite_checkpoint(const Context& context, Step step, const PartSurvey& parts) {
  std::unique_ptr<PartWriter> part =
      begin_part(context, step, parts.anchor, parts.chain, StateKind::checkpoint, parts.grown_sources);
  std::vector<SuppliedPart> supplied;
  for (const Path& file : parts.supplied) supplied.push_back({file});
  const Counts counts = send_to_owners(context, supplied,
                                       [&](std::size_t, SourceId id, ByteView item) { part->add(id, item); });
  return store_part(context, std::move(part), {step, step}, {}, counts).value();
}

}  // namespace spikemux::checkpoint
