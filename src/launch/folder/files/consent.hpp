// The user's word for what one command would otherwise refuse. It is never stored, and holds only until the
// ranks have loaded their state.
#pragma once

#include <array>
#include <string>

namespace spikemux::launch {

struct Consent {
  bool lost_steps = false;
  bool missing_disks = false;
  bool new_witness = false;
};

struct ConsentFlag {
  const char* name;
  bool Consent::*is_given;
  const char* help;
};

inline constexpr std::array<ConsentFlag, 3> consent_flags{{
    {"--accept-lost-steps", &Consent::lost_steps,
     "Recompute saved steps whose files are lost, cannot be read, or are on machines that have left"},
    {"--accept-missing-disks", &Consent::missing_disks,
     "For a run without a witness: the disks that are missing have saved no later step"},
    {"--new-witness", &Consent::new_witness, "The run's witness is lost for good, so give it another"},
}};

/// For a command line. Each flag has a space before it.
inline std::string words_for(const Consent& consent) {
  std::string words;
  for (const ConsentFlag& flag : consent_flags) {
    if (consent.*flag.is_given) words += std::string(" ") + flag.name;
  }
  return words;
}

}  // namespace spikemux::launch
