#include "checkpoint/recovery/rewrite.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

/// Of each sender. A receiver may have to hold what all send in a round.
constexpr std::size_t round_bytes = 16 << 20;
/// Few senders share so much, since their links are idle between the rounds.
constexpr std::size_t shared_round_bytes = 128 << 20;
constexpr std::size_t most_streams = shared_round_bytes / round_bytes;
/// So much of a stream is under way, since the replay's messages queue behind it.
constexpr std::size_t turn_bytes = 512 << 10;
constexpr std::size_t turns_under_way = 6;
constexpr std::uint64_t none = ~std::uint64_t{0};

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
  /// The other processes that have sources in it.
  std::set<Rank> owners() const {
    std::set<Rank> all;
    for (const ItemEntry& entry : part_->index()) all.insert(context_.placement.rank_of(entry.id));
    all.erase(context_.rank());
    return all;
  }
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

/// Where all processes stand before a round.
struct Standing {
  std::uint64_t state = none;  ///< The first that any still has items of.
  std::uint64_t limit = none;  ///< See Pace.
  std::uint64_t suppliers = 0;
  std::array<Rank, most_streams> ranks = {};  ///< Of those, if they are so few.

  std::span<const Rank> few_suppliers() const {
    return std::span(ranks).first(suppliers <= most_streams ? suppliers : 0);
  }
};

Standing agree_on(Communicator& communicator, Channel channel, const Standing& own) {
  return reduce_lists(communicator, channel, std::vector{own}, [](auto& total, const auto& other) {
    Standing& a = total.at(0);
    const Standing& b = other.at(0);
    a.state = std::min(a.state, b.state);
    a.limit = std::min(a.limit, b.limit);
    if (a.suppliers + b.suppliers <= most_streams)
      std::ranges::copy(b.few_suppliers(), a.ranks.begin() + a.suppliers);
    a.suppliers += b.suppliers;
  })[0];
}

/// One collective step of a sending. A process that `sends` has items, and takes those of one state.
class Round {
 public:
  Round(const Context& context, Channel channel, Supply& supply, const ItemSink& take, bool sends)
      : context_(context), channel_(channel), supply_(supply), take_(take), sends_(sends) {}

  /// On the routes of a collective, which spare many senders a connection to each of many receivers.
  void exchange() {
    const std::size_t state = sends_ ? supply_.file().state : 0;
    for (std::size_t bytes = 0;
         sends_ && bytes < round_bytes && supply_.has_more() && supply_.file().state == state;)
      bytes += pack_next();
    std::vector<Parcel> parcels;
    parcels.reserve(by_owner_.size());
    for (auto& [owner, bytes] : by_owner_) parcels.push_back({owner, std::move(bytes)});
    for (const Parcel& parcel : context_.communicator.all_to_all(channel_, std::move(parcels)))
      unpack(parcel.bytes);
  }

  /// Straight to the owners, so that reading, sending and writing overlap. In each turn, a supplier sends one
  /// message to each of its owners, so none of those waits in vain. An owner confirms it, unless it is among
  /// the `suppliers`, which receive only once they have sent. An empty message ends a flow.
  void stream(std::span<const Rank> suppliers) {
    Communicator& communicator = context_.communicator;
    const auto confirms = [&](Rank rank) { return std::ranges::count(suppliers, rank) == 0; };
    const std::set<Rank> owners = sends_ ? supply_.owners() : std::set<Rank>();
    std::vector<Parcel> notices;
    notices.reserve(owners.size());
    for (const Rank owner : owners) notices.push_back({owner, Bytes(1)});
    std::vector<Parcel> senders = communicator.all_to_all(channel_, std::move(notices));

    const auto await_receipts = [&] {
      for (const Rank owner : owners) {
        if (confirms(owner)) communicator.receive(channel_, owner);
      }
    };
    const bool do_most_confirm = 3 * suppliers.size() <= communicator.size();
    const std::size_t most_turns =
        (do_most_confirm ? shared_round_bytes / suppliers.size() : round_bytes) / turn_bytes;
    const SuppliedPart* const file = sends_ ? &supply_.file() : nullptr;
    const auto has_more = [&] { return sends_ && supply_.has_more() && &supply_.file() == file; };
    std::size_t turns = 0;
    for (; turns < most_turns && has_more(); ++turns) {
      for (std::size_t bytes = 0; bytes < turn_bytes && has_more();) bytes += pack_next();
      if (turns >= turns_under_way) await_receipts();
      for (const Rank owner : owners) {
        Bytes& message = by_owner_[owner];
        message.emplace_back();  // so that it is not empty
        communicator.send(channel_, owner, message);
        message.clear();
      }
    }
    for (const Rank owner : owners) communicator.send(channel_, owner, {});
    for (turns = std::min(turns, turns_under_way); turns > 0; --turns) await_receipts();

    while (!senders.empty()) {
      std::erase_if(senders, [&](const Parcel& sender) {
        const Bytes message = communicator.receive(channel_, sender.peer);
        if (message.empty()) return true;
        if (confirms(context_.rank())) communicator.send(channel_, sender.peer, {});
        unpack(ByteView(message).first(message.size() - 1));
        return false;
      });
    }
  }

 private:
  /// Gives an own item to `take_`. Returns the item's bytes.
  std::size_t pack_next() {
    const auto [id, item] = supply_.next();
    if (const Rank owner = context_.placement.rank_of(id); owner != context_.rank()) {
      ByteWriter output(by_owner_[owner]);
      output.varint(supply_.file().state);
      output.put(id);
      output.array(item);
    } else if (!supply_.file().leaves_own) {
      take_(supply_.file().state, id, item);
    }
    return sizeof id + item.size();
  }

  void unpack(ByteView bytes) {
    for (ByteReader input(bytes); !input.empty();) {
      const std::size_t state = input.varint();
      const auto id = input.get<SourceId>();
      take_(state, id, input.view());
    }
  }

  const Context& context_;
  Channel channel_;
  Supply& supply_;
  const ItemSink& take_;
  bool sends_;
  std::map<Rank, Bytes> by_owner_;
};

}  // namespace

Counts send_to_owners(const Context& context, std::span<const SuppliedPart> supplied, const ItemSink& take,
                      Channel channel, const Pace& pace) {
  Supply supply(context, supplied);
  for (;;) {
    const std::uint64_t own = supply.has_more() ? supply.file().state : none;
    const Standing all =
        agree_on(context.communicator, channel,
                 {own, pace.limit ? pace.limit() : none, own == none ? 0U : 1U, {context.rank()}});
    if (all.state == none) return supply.counts();
    const bool is_held_up = all.state >= all.limit;
    if (pace.on_progress) pace.on_progress(all.state, is_held_up);
    if (is_held_up) continue;
    Round round(context, channel, supply, take, own < all.limit);
    // After a lost disk, one machine or a few have all that has to move.
    all.few_suppliers().empty() ? round.exchange() : round.stream(all.few_suppliers());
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
