// Copies whole files of a link from one site to another, and removes them from one.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"
#include "checkpoint/recovery/sending_pace.hpp"

namespace spikemux::checkpoint {

struct Transfer {
  Rank part = 0;
  Rank from = 0;  ///< Its supplier.
  Rank to = 0;
};

/// The size of a part's file, for its supplier. Throws Damage.
std::uint64_t supplied_bytes(Disk& disk, const PartSurvey& parts, Rank part);

/// Collective, on checkpoint_channel. Returns when this process has checked and synced the files that it
/// gets. `parts` then has the new places, and the receivers as the suppliers. Files whose name is broken go
/// into the folder of copies. Throws Damage.
void transfer_parts(const Context& context, const Link& link, PartSurvey& parts,
                    std::span<const Transfer> transfers);

/// Likewise, but a broken file or folder may have the name. Returns the sites
/// where one has, once all other sites' files are durable. No transfer to those sites counts, though some of
/// their files may have arrived.
std::vector<Machine> offer_parts(const Context& context, const Link& link, PartSurvey& parts,
                                 std::vector<Transfer> transfers);

struct LinkTransfers {
  Link link;
  PartSurvey* parts = nullptr;
  std::vector<Transfer> transfers;
};

/// Likewise for several links at once, so that all disks that have something to send do so side by side.
std::vector<Machine> offer_parts(const Context& context, std::vector<LinkTransfers> links,
                                 SendingPace* pace = nullptr);

/// Of a link, by part.
using Places = std::vector<SiteSet>;

/// Collective. Removes each part's files from the sites that are among the `former` and not the `kept`.
void vacate(const Context& context, const Link& link, const Places& former, const Places& kept);

/// A missing one counts as empty.
std::uint64_t bytes_of_files(Disk& disk, std::span<const Path> paths);

}  // namespace spikemux::checkpoint
