#include "checkpoint/recovery/own_items.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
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

  /// See LinkFiles::Fetch. Gives the counts of the files that this process has supplied.
  Counts run(Channel channel = Channel::main, const std::function<void(std::size_t)>& tell = {}) {
    std::size_t finished = 0;
    const auto finish_before = [&](std::size_t state) {
      while (finished < state) moved_.at(finished++)->finish();
      if (tell) tell(finished);
    };
    const auto add = [&](std::size_t state, SourceId id, ByteView item) { moved_.at(state)->add(id, item); };
    Counts counts = send_to_owners(context_, supplied_, add, channel, finish_before);
    finish_before(moved_.size());
    return counts;
  }

  /// From any thread, once it has come.
  std::unique_ptr<MovedItems> take(std::size_t state) { return std::move(moved_[state]); }

 private:
  const Context& context_;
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
  most_moved_ = all_reduce(context.communicator, Channel::main, most_moved_, Reduction::max);
}

std::unique_ptr<OwnItems> ChainItems::open(std::size_t nth) {
  if (chain_.links[nth].id.step == 0) return nullptr;
  if (surveys_[nth].at_hand) return std::make_unique<OwnItems>(context_, links_.of(nth));
  if (surveys_[nth].can_come_home)
    return std::make_unique<OwnItems>(context_, step_, links_.of(nth), "base", nth);
  if (nth >= end_fetched_) {
    // The room is planned for two fetches, each with all items of a link and a half. If few have moved, one
    // fetch does for both, since the second would wait behind the copies. A whole checkpoint is as large as
    // all links.
    const std::uint64_t count = context_.placement.largest_count();
    const bool takes_all = std::ranges::max(most_moved_) <= count / 2 &&
                           std::reduce(most_moved_.begin(), most_moved_.end()) <= 3 * count;
    const std::uint64_t most = takes_all ? 3 * count : 3 * count / 2;
    const auto is_small = [&](std::size_t link) {
      return link < surveys_.size() && chain_.links[link].kind() == StateKind::slices &&
             !surveys_[link].can_come_home;
    };
    std::uint64_t moved = most_moved_[nth];
    for (end_fetched_ = nth + 1; is_small(nth) && is_small(end_fetched_); ++end_fetched_) {
      moved += most_moved_[end_fetched_];
      if (moved > most) break;
    }
    first_fetched_ = nth;
    fetch_ =
        std::make_shared<ItemFetch>(context_, step_, surveys_.subspan(nth, end_fetched_ - nth), "base", nth);
    // The task shares it, since an error of the replay does not wait for the task.
    is_beside_ = links_.begin_fetch(std::bind_front(&ItemFetch::run, fetch_));
    if (!is_beside_) fetch_->run();
  }
  auto items = std::make_unique<OwnItems>(context_, links_.of(nth));
  if (is_beside_) links_.await_fetch(nth - first_fetched_ + 1);
  items->add(fetch_->take(nth - first_fetched_));
  return items;
}

}  // namespace spikemux::checkpoint
