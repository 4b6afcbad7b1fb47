// This process's items of stored parts, whichever layout wrote those.
//
// What a process supplies itself it reads where it lies. Only the items that have changed their owner are
// sent, and they pass through a file that never gets its name.
#pragma once

#include <deque>

#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

class ItemFetch;
class MovedItems;

class OwnItems final : public ItemReader {
 public:
  /// Collective. Any two of one recovery differ in their purpose or in `nth`.
  OwnItems(const Context& context, Step step, const PartSurvey& parts, std::string_view purpose,
           std::size_t nth = 0);
  /// It has only what is at hand, until add().
  OwnItems(const Context& context, const PartSurvey& parts);
  ~OwnItems() override;

  void add(std::unique_ptr<MovedItems> moved);
  void read(SourceId id, Bytes& item) override;
  /// Whether it reads that own source's item where it lies.
  bool has_in_place(SourceId id) const;
  std::optional<Step> anchor() const { return anchor_; }
  /// After the first constructor. Over all processes, they add up to those of the parts.
  const Counts& counts() const { return counts_; }

 private:
  Placement placement_;
  Rank rank_;
  std::optional<Step> anchor_;
  std::unique_ptr<MovedItems> moved_;
  Counts counts_;
  std::deque<PartReader> in_place_;
  std::vector<std::uint8_t> reader_of_;  // by a source's index
};

/// Gives the items of a chain's links, oldest first. One fetch goes on beside the replay, as far ahead of it
/// as the room for scratch files allows. The replay waits only for the link that it opens.
class ChainItems {
 public:
  /// Collective, as is open(). `surveys` are as the links were found, and `links` may wait for mended ones.
  ChainItems(const Context& context, Step step, const Chain& chain, std::span<const PartSurvey> surveys,
             const LinkFiles& links);

  /// Null for the link of step 0. `nth` must ascend.
  std::unique_ptr<OwnItems> open(std::size_t nth);

 private:
  /// For scratch files, in items of a link. A whole checkpoint has room of its own, and counts as half.
  std::uint64_t planned_room() const;
  std::uint64_t room_of(std::size_t nth) const;
  /// Of the links from `first` on that can be fetched together, and that either fit or precede `least_end`.
  std::size_t end_of_room(std::size_t first, std::size_t least_end, std::uint64_t room) const;
  /// These three begin at `first_fetched_`.
  void make_fetch(std::size_t end);
  bool begin_fetch_beside();
  void fetch_now();

  const Context& context_;
  Step step_;
  const Chain& chain_;
  std::span<const PartSurvey> surveys_;
  const LinkFiles& links_;
  std::vector<std::uint64_t> most_moved_;  // by link, of any process's sources
  std::uint64_t links_at_once_ = 3;
  std::shared_ptr<ItemFetch> fetch_;
  bool is_beside_ = false;  // that fetch, of the replay
  std::size_t first_fetched_ = 0;
  std::size_t end_fetched_ = 0;
};

}  // namespace spikemux::checkpoint
