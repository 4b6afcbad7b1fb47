// Which checkpoints the disks hold, and who has an intact file of each part.
#pragma once

#include <set>

#include "checkpoint/epoch/search_path.hpp"
#include "checkpoint/epoch/site_set.hpp"
#include "checkpoint/files/chain.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Collective. Those that have a folder on any disk, newest first.
std::vector<CheckpointId> list_checkpoints(const Context& context, const SearchPath& folders,
                                           StateKind kind = StateKind::checkpoint);

/// One that is on only one of several sites, or in only one file on a single site.
struct LonePart {
  Rank part = 0;
  Rank supplier = 0;
};

struct PartPlace {
  SiteSet sites;
  Rank supplier = 0;
};

/// Equal on all processes, but for the paths and `own_sources`.
struct PartSurvey {
  std::vector<Rank> missing;  ///< The parts that no disk holds intact. If there are any, only `anchor`,
                              ///< `chain` and `supplied` count.
  Step needs_record_through = 0;
  std::optional<Step> anchor;                  ///< If the checkpoint is brief.
  std::optional<std::uint64_t> grown_sources;  ///< All that it has, if the application adds some.
  bool at_hand = false;                        ///< Every process has its own part.
  bool is_safe = false;   ///< The run's own folders have every part, on two sites if there are two.
  bool in_place = false;  ///< Both, and several sites have all copies.
  /// They have two files of every part, and a lost rack leaves one if there are several sites.
  bool is_twice_and_apart = false;
  bool has_all_copies = false;         ///< Also a third, where a save makes one. A chain's links need none.
  std::vector<Path> supplied;          ///< Over all processes, one file for each part.
  std::optional<Path> own;             ///< That of them which has just this process's sources, if any has.
  std::uint64_t own_sources = 0;       ///< How many of this process's sources the `supplied` ones have.
  bool has_foreign_suppliers = false;  ///< Some supplier must send most of its part.
  Chain chain;
  std::vector<PartPlace> places;  ///< By part, on several sites.
  std::vector<LonePart> lone;
  /// Today's layout wrote it, and each part is at hand, or lone on another site than its process.
  bool can_come_home = false;
  std::vector<Path> unchecked;  ///< This process's files of which only the header was read.

  std::vector<Holders> holders() const;
};

/// Which of a site's `ranks` sees to a part: that of the same number if it is among them, so that it will
/// load what it has checked.
Rank examiner_of(std::span<const Rank> ranks, Rank part);

/// What a replay gets from the mending of its chain.
struct LinkFiles {
  /// A fetch tells how many of its links have come. The call waits until the replay wants at least
  /// `least_wanted` of them, and gives how many it wants.
  using Tell = std::function<std::size_t(std::size_t links, std::size_t least_wanted)>;
  /// Collective, on that channel.
  using Fetch = std::function<void(Channel, const Tell&)>;

  /// Gives the files of the `nth` link, and may wait for them.
  std::function<PartSurvey(std::size_t nth)> of;
  /// Has a fetch run beside the replay, and ahead of the copies. False, on all processes alike, if it cannot.
  std::function<bool(Fetch)> begin_fetch = [](const Fetch&) { return false; };
  /// Waits until so many of its links have come.
  std::function<void(std::size_t links)> await_fetch = {};
};

/// Collective. Reads every file of the checkpoint but the `distrusted`, and changes nothing.
PartSurvey survey_parts(const Context& context, const SearchPath& folders, const CheckpointId& id,
                        const std::set<Path>& distrusted, RunObserver& observer,
                        StateKind kind = StateKind::checkpoint);

/// Collective. As survey_parts(), but it reads only the headers.
PartSurvey survey_headers(const Context& context, const SearchPath& folders, const CheckpointId& id,
                          StateKind kind, RunObserver& observer);
/// The same for each of the links, with the collectives of one.
std::vector<PartSurvey> survey_headers(const Context& context, const SearchPath& folders,
                                       std::span<const Link> links, RunObserver& observer);

/// Throws Damage. Makes the content durable, since someone may have copied it here. A survey syncs the name.
void verify_and_sync(Disk& disk, const Path& part);

/// What a checkpoint builds on, as far as the descriptions that are left tell.
struct Ancestry {
  Interval steps;  ///< Of which its anchor or its links may be. Empty for a whole one.
  Chain chain = {};
};

/// Collective.
Ancestry ancestry_of(const Context& context, const SearchPath& folders, const CheckpointId& id);

}  // namespace spikemux::checkpoint
