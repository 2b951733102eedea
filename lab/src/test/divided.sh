#!/usr/bin/env bash
# divided.sh FOLDER prepare ACCOUNTS K | FOLDER next      The divided bank's trials, on 32 cores.
set -u
work=$1 root=$(cd "$(dirname "$0")/../../.." && pwd)
jdk=$("$root/bin/crosscut" --java-home)/bin
j() { # cores heap class arguments
  taskset -c "$1" "$jdk/java" "@$root/node/src/main/resources/org/crosscut/node/engine.options" -XX:ThreadPriorityPolicy=0 "-Xmx$2" ${J:-} \
    -cp "$work/classes:$work/lib/*" "org.crosscut.lab.divided.$3" "${@:4}" 2>&1 | grep -vi warning
}
team() { # name first-core ranks options [threads of the last]
  local rank port=$((21000 + RANDOM % 900 * 8))
  for ((rank = 0; rank < $3; rank++)); do
    local first=$(($2 + 4 * rank)) cores=4
    ((rank < $3 - 1)) || cores=${5:-4}
    J="$4" j "$first-$((first + cores - 1))" 6g Ranges "$work" "$rank" "$3" "$port" 2 >"$work/out-$2-$rank" &
  done
  wait
  { echo "$1"; head -c 900 "$work/out-$2-0"; for ((rank = 1; rank < $3; rank++)); do head -1 "$work/out-$2-$rank" | cut -d'|' -f1; done; } >"$work/team-$2"
}
if [[ $2 == prepare ]]; then
  [[ ! -d $work ]] || exit 0
  mkdir -p "$work" && cd "$root" && bin/crosscut --version && cp -r "$(dirname "$(find target -name 'fastutil*.jar' | head -1)")" "$work/lib" || exit 1
  t=lab/src/test/java/org/crosscut
  "$jdk/javac" -nowarn -proc:none -cp "$work/lib/*" -d "$work/classes" $t/lab/divided/*.java $t/bank/round/*.java $t/bank/round/upload/*.java || exit 1
  "$jdk/keytool" -genkeypair -keyalg EC -alias a -dname CN=prototype -storepass prototype -keystore "$work/keys.p12"
  echo "$4" >"$work/k" && echo 0 >"$work/turn"
  { J='-XX:MaxNewSize=8g -Xms16g -XX:ParallelGCThreads=24' j 0-31 40g Rig load "$work" "$3" "$4" 0.1111 | tail -1
    J='-XX:MaxNewSize=4g -XX:ParallelGCThreads=24' j 0-31 70g Rig record "$work" "$4" | cut -c1-500
    j 0-31 20g Rig dump "$work" "$4" 1 && j 0-31 20g Standing prepare "$work"; date; } >"$work/prepared"
  rm -rf "$work"/work* "$work"/ledger[1-8]
  test -f "$work/tail" || { cat "$work/prepared"; exit 1; }
  exit
fi
turn=$(cat "$work/turn") k=$(cat "$work/k") && echo $((turn + 1)) >"$work/turn" && rm -f "$work"/team-*
three=-Dranges=.333,.667 tunnel=-DnsAByte=8
halos='-Dunsent=Degrees:28 -Dhalos=Degrees:27,Ends:46,Fit:74,ghosts@LocalResistances:22,ghosts@Support:41,ghosts@Noise:109,ghosts@Stars:51'
case $turn in
  0) J=-Dsure=true j 0-7 8g Ranges "$work" 0 1 0 1 | cut -c1-250 >"$work/team-a" &
     j 8-11 6g Standing time "$work" | tail -2 >"$work/team-b" &
     J="-XX:+DebugNonSafepoints -XX:StartFlightRecording=filename=$work/both.jfr,settings=profile" j 16-19 8g Rig both "$work" "$k" 2 | tail -1 >"$work/team-c" &
     wait; tail -4 "$work/prepared" >"$work/team-d" ;;
  1) team one 0 1 '' & team 'three, whole' 8 3 "$three -Dsites=true" & team 'two, whole' 24 2 -Dranges=.5 & wait ;;
  2) team 'three, halos' 0 3 "$three $halos -Dsites=true" & team 'three, whole, tunnel' 16 3 "$three $tunnel" & wait ;;
  3) team 'three, halos, tunnel' 0 3 "$three $halos $tunnel" & team '4+4+2 cores, halos, tunnel' 16 3 "-Dranges=.42,.84 $halos $tunnel" 2 & wait ;;
  4) team 'two, halos, tunnel' 0 2 "-Dranges=.5 $halos $tunnel" & team 'one' 12 1 '' & team 'four, halos, tunnel' 16 4 "-Dranges=.25,.5,.75 $halos $tunnel" & wait ;;
  5) team 'eight, halos, tunnel' 0 8 "-Dranges=.125,.25,.375,.5,.625,.75,.875 $halos $tunnel"
     "$jdk/jfr" view --width 120 hot-methods "$work/both.jfr" | sed 's/org.crosscut.[a-z.]*//g; s/(.*)//; s/  */ /g' | tail -25 >"$work/team-z" ;;
esac
cat "$work"/team-*
