#include "checkpoint/recovery/own_items.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/recovery/part_transfer.hpp"
#include "checkpoint/recovery/rewrite.hpp"

namespace spikemux::checkpoint {
namespace {

/// Of a state's files that a process supplies. Each takes a descriptor, an index and buffers.
constexpr std::size_t most_read_in_place = 4;
constexpr std::uint8_t has_moved = 0xff;
constexpr std::size_t write_bytes = 256 << 10;

[[noreturn]] void refuse_twice(SourceId id) {
  throw FormatError(fmt::format("two parts of a checkpoint hold source {}", id));
}

[[noreturn]] void refuse_unsaved(SourceId id) {
  throw UsageError(fmt::format("no item was saved for source {}", id));
}

/// Collective. The planned room has a third link only to allow for uneven shares. So a disk that `needs`
/// scratch files may fetch one ahead only if that fits beside all copies that it may still get.
bool has_room_for_third_link(const Context& context, std::span<const PartSurvey> links, bool needs) {
  std::vector<std::uint64_t> bytes;
  bytes.reserve(links.size());
  for (const PartSurvey& link : links) bytes.push_back(bytes_of_files(context.disk, link.supplied));
  bytes = all_reduce(context.communicator, Channel::main, bytes, Reduction::sum);
  const std::uint64_t wanted =
      (2 * std::reduce(bytes.begin(), bytes.end()) + 4 * std::ranges::max(bytes)) / context.sites.count();
  const bool fits = !needs || context.disk.free_bytes(context.folder) >= wanted;
  return all_reduce(context.communicator, Channel::main, {fits ? 1U : 0U}, Reduction::min)[0] != 0;
}

}  // namespace

/// The items of one stored state that have come to this process.
class MovedItems {
 public:
  MovedItems(const Context& context, Step step, std::string_view purpose, std::size_t nth)
      : context_(context),
        path_(context.folder_of(context.id_at(step), StateKind::base) /
              fmt::format("{}{}", purpose, nth * context.communicator.size() + context.rank())) {}

  void add(SourceId id, ByteView item) {
    if (!output_) {
      make_folder_of_state(context_, path_.parent_path());
      output_.emplace(context_.disk, path_);
    }
    index_.push_back(
        {id, static_cast<std::uint32_t>(item.size()), written_ + pending_.size(), item_checksum(id, item)});
    pending_.insert(pending_.end(), item.begin(), item.end());
    if (pending_.size() >= write_bytes) flush();
  }

  /// Once all have come, and before the two below.
  void finish() {
    if (!output_) return;
    flush();
    pending_ = Bytes();
    seal(output_->file(), FileKind::part, written_, encode_description({}, context_.run()));
    input_.emplace(context_.disk, output_->unfinished_path(), FileKind::part);
    std::ranges::sort(index_, {}, &ItemEntry::id);
    if (const auto twice = std::ranges::adjacent_find(index_, {}, &ItemEntry::id); twice != index_.end())
      refuse_twice(twice->id);
    read_ahead_.emplace(index_);
  }

  /// By ascending id.
  const std::vector<ItemEntry>& index() const { return index_; }

  void read(SourceId id, Bytes& item) {
    const auto entry = std::ranges::lower_bound(index_, id, {}, &ItemEntry::id);
    if (entry == index_.end() || entry->id != id) refuse_unsaved(id);
    read_ahead_.value().read(input_.value(), *entry, item);
    if (item_checksum(id, item) != entry->checksum)
      throw Damage(input_->path(), fmt::format("the state of source {} has a wrong checksum", id));
  }

 private:
  void flush() {
    if (!pending_.empty()) output_->file().write(written_, pending_);
    written_ += pending_.size();
    pending_.clear();
  }

  const Context& context_;
  Path path_;
  std::vector<ItemEntry> index_;
  std::optional<NewFile> output_;  // once an item has come
  Bytes pending_;
  std::uint64_t written_ = body_offset;
  std::optional<SealedFile> input_;
  std::optional<ReadAhead> read_ahead_;
};

/// Gets the moved items of some stored states, each into a file of its own. So one can be read, and give its
/// room back, while the others are still coming.
class ItemFetch {
 public:
  ItemFetch(const Context& context, Step step, std::span<const PartSurvey> states, std::string_view purpose,
            std::size_t first)
      : context_(context) {
    for (std::size_t state = 0; state < states.size(); ++state) {
      moved_.push_back(std::make_unique<MovedItems>(context, step, purpose, first + state));
      for (std::size_t file = 0; file < states[state].supplied.size(); ++file)
        supplied_.push_back({states[state].supplied[file], state, file < most_read_in_place});
    }
  }

  /// Collective. Gives the counts of the files that this process has supplied.
  Counts run() { return send(Channel::main, {}); }

  /// See LinkFiles::Fetch. `ends` has, for each number of states that the replay wants, how many may come.
  void run_beside(const std::vector<std::size_t>& ends, Channel channel, const LinkFiles::Tell& tell) {
    const auto on_progress = [&](std::size_t state, bool is_held_up) {
      finish_before(state);
      tell(state, is_held_up ? std::ranges::upper_bound(ends, state) - ends.begin() : 0);
    };
    send(channel, {[&] { return ends.at(tell(finished_, 0)); }, on_progress});
    tell(finished_, 0);
  }

  /// From any thread, once it has come.
  std::unique_ptr<MovedItems> take(std::size_t state) { return std::move(moved_[state]); }

 private:
  Counts send(Channel channel, const Pace& pace) {
    const auto add = [&](std::size_t state, SourceId id, ByteView item) { moved_.at(state)->add(id, item); };
    Counts counts = send_to_owners(context_, supplied_, add, channel, pace);
    finish_before(moved_.size());
    return counts;
  }

  void finish_before(std::size_t state) {
    while (finished_ < state) moved_.at(finished_++)->finish();
  }

  const Context& context_;
  std::size_t finished_ = 0;
  std::vector<SuppliedPart> supplied_;
  std::vector<std::unique_ptr<MovedItems>> moved_;  // by state
};

OwnItems::OwnItems(const Context& context, Step step, const PartSurvey& parts, std::string_view purpose,
                   std::size_t nth)
    : OwnItems(context, parts) {
  ItemFetch fetch(context, step, std::span(&parts, 1), purpose, nth);
  counts_ = fetch.run();
  add(fetch.take(0));
}

OwnItems::OwnItems(const Context& context, const PartSurvey& parts)
    : placement_(context.placement.with_sources(parts.grown_sources.value_or(context.placement.sources()))),
      rank_(context.rank()),
      anchor_(parts.anchor),
      reader_of_(placement_.count_on(rank_), has_moved) {
  for (std::size_t file = 0; file < std::min(parts.supplied.size(), most_read_in_place); ++file) {
    for (const ItemEntry& entry : in_place_.emplace_back(context.disk, parts.supplied[file]).index()) {
      if (placement_.rank_of(entry.id) != rank_) continue;
      if (std::exchange(reader_of_[placement_.index_of(entry.id)], static_cast<std::uint8_t>(file)) !=
          has_moved)
        refuse_twice(entry.id);
    }
  }
}

OwnItems::~OwnItems() = default;

void OwnItems::add(std::unique_ptr<MovedItems> moved) {
  moved_ = std::move(moved);
  for (const ItemEntry& entry : moved_->index()) {
    if (reader_of_[placement_.index_of(entry.id)] != has_moved) refuse_twice(entry.id);
  }
}

void OwnItems::read(SourceId id, Bytes& item) {
  if (id >= placement_.sources() || placement_.rank_of(id) != rank_)
    throw UsageError(fmt::format("rank {} loads source {}, which is not its own", rank_, id));
  const std::uint8_t reader = reader_of_[placement_.index_of(id)];
  if (reader != has_moved) return in_place_[reader].read(id, item);
  if (!moved_) refuse_unsaved(id);
  moved_->read(id, item);
}

bool OwnItems::has_in_place(SourceId id) const { return reader_of_[placement_.index_of(id)] != has_moved; }

ChainItems::ChainItems(const Context& context, Step step, const Chain& chain,
                       std::span<const PartSurvey> surveys, const LinkFiles& links)
    : context_(context),
      step_(step),
      chain_(chain),
      surveys_(surveys.first(chain.links.size())),
      links_(links) {
  const std::uint64_t own = context.placement.count_on(context.rank());
  for (const PartSurvey& parts : surveys_) {
    const bool is_all_in_place = parts.supplied.size() <= most_read_in_place;
    most_moved_.push_back(own - (is_all_in_place ? std::min(own, parts.own_sources) : 0));
  }
  const auto needs_scratch = [&] {
    return std::ranges::any_of(
        most_moved_, [&](std::uint64_t moved) { return moved > context.placement.largest_count() / 2; });
  };
  const bool is_own_need = needs_scratch();
  most_moved_ = all_reduce(context.communicator, Channel::main, most_moved_, Reduction::max);
  if (needs_scratch() && !has_room_for_third_link(context, surveys_, is_own_need)) links_at_once_ = 2;
}

std::uint64_t ChainItems::room_of(std::size_t nth) const {
  return chain_.links[nth].kind() == StateKind::slices ? most_moved_[nth] : planned_room() / 2;
}

std::uint64_t ChainItems::planned_room() const { return links_at_once_ * context_.placement.largest_count(); }

std::size_t ChainItems::end_of_room(std::size_t first, std::size_t least_end, std::uint64_t room) const {
  std::size_t end = first;
  for (std::uint64_t taken = 0; end < surveys_.size() && !surveys_[end].can_come_home; ++end) {
    taken += room_of(end);
    if (taken > room && end >= least_end) break;
  }
  return end;
}

void ChainItems::make_fetch(std::size_t end) {
  end_fetched_ = end;
  fetch_ = std::make_shared<ItemFetch>(
      context_, step_, surveys_.subspan(first_fetched_, end - first_fetched_), "base", first_fetched_);
}

bool ChainItems::begin_fetch_beside() {
  make_fetch(end_of_room(first_fetched_, surveys_.size(), 0));
  std::vector<std::size_t> ends;
  for (std::size_t wanted = first_fetched_; wanted <= end_fetched_; ++wanted) {
    const std::size_t oldest_held = std::max(wanted, first_fetched_ + 2) - 2;
    ends.push_back(end_of_room(oldest_held, wanted, planned_room()) - first_fetched_);
  }
  // The task shares the fetch, since an error of the replay does not wait for the task.
  return links_.begin_fetch(std::bind_front(&ItemFetch::run_beside, fetch_, std::move(ends)));
}

// The replay still holds a link of the fetch before, so each has half of the room.
void ChainItems::fetch_now() {
  const std::size_t all = end_of_room(first_fetched_, first_fetched_ + 1, planned_room());
  const bool takes_all = all == surveys_.size() && first_fetched_ == 0;
  make_fetch(takes_all ? all : end_of_room(first_fetched_, first_fetched_ + 1, planned_room() / 2));
  fetch_->run();
}

std::unique_ptr<OwnItems> ChainItems::open(std::size_t nth) {
  if (chain_.links[nth].id.step == 0) return nullptr;
  if (surveys_[nth].at_hand) return std::make_unique<OwnItems>(context_, links_.of(nth));
  if (surveys_[nth].can_come_home)
    return std::make_unique<OwnItems>(context_, step_, links_.of(nth), "base", nth);
  if (nth >= end_fetched_) {
    first_fetched_ = nth;
    is_beside_ = begin_fetch_beside();
    if (!is_beside_) fetch_now();
  }
  auto items = std::make_unique<OwnItems>(context_, links_.of(nth));
  if (is_beside_) links_.await_fetch(nth - first_fetched_ + 1);
  items->add(fetch_->take(nth - first_fetched_));
  return items;
}

}  // namespace spikemux::checkpoint
